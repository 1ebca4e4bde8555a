package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/epochvol/epochvol/internal/apitest"
)

type versionedController struct {
	Controller
	formatVersion  uint32
	readinessError error
}

func (c versionedController) ReadFormatVersion(context.Context) uint32 { return c.formatVersion }

func (c versionedController) CheckReady() error { return c.readinessError }

func TestAddedFieldIsRefusedUntilTheClusterHasItsFormat(t *testing.T) {
	const refusal = "failed_precondition: added needs format version 5"
	for _, test := range []struct {
		request       string
		controller    versionedController
		expectedError string
	}{
		{`released: "a" changes { released: "b" }`, versionedController{formatVersion: 4}, "<nil>"},
		{`added: "a"`, versionedController{formatVersion: 5}, "<nil>"},
		{`added: "a"`, versionedController{formatVersion: 4}, refusal},
		{`changes {} changes { added: "a" }`, versionedController{formatVersion: 4}, refusal},
		{`added: "a"`, versionedController{readinessError: errors.New("no leader")}, connect.CodeUnavailable.String()},
	} {
		err := checkFields(t.Context(), test.controller, apitest.ParseVersionedRequest(t, test.request))
		if !strings.HasPrefix(fmt.Sprint(err), test.expectedError) {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}
