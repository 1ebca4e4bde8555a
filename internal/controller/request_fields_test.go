package controller

import (
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/api/epochvol/v1/epochvolv1connect"
)

func TestRequestWithUnknownFieldIsRefused(t *testing.T) {
	c := startTestCluster(t, false)
	c.waitForActiveController("no change", 0, 1, 2)
	send := func(method, path, contentType, body string) (int, string) {
		request, err := http.NewRequestWithContext(t.Context(), method, c.getURL(0)+path, strings.NewReader(body))
		if err != nil {
			t.Fatal(err)
		}
		request.Header.Set("Content-Type", contentType)
		response, err := c.httpClients[0].Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		content, _ := io.ReadAll(response.Body)
		return response.StatusCode, string(content)
	}
	const service = "/" + epochvolv1connect.AdminServiceName + "/"
	for _, test := range []struct{ method, path, contentType, body string }{
		{"POST", service + "DeleteVolumes", "application/json", `{"names": ["db"], "dry_run": true}`},
		{"POST", service + "DeleteVolumes", "application/json; charset=UTF-8", `{"dry_run": true}`},
		{"POST", service + "CreateVolumes", "application/json", `{"clone": {"dry_run": true}}`},
		{"POST", epochvolv1.StrictPathPrefix + service + "DeleteVolumes", "application/json", `{"dry_run": true}`},
		{"GET", service + "ListVolumes?encoding=json&message=" + url.QueryEscape(`{"dry_run": true}`), "", ""},
	} {
		code, content := send(test.method, test.path, test.contentType, test.body)
		if code != http.StatusBadRequest || !strings.Contains(content, `unknown field \"dry_run\"`) {
			t.Errorf("%+v: the response is %d %s, expected a refusal that names dry_run", test, code, content)
		}
	}
	for _, path := range []string{service, epochvolv1.StrictPathPrefix + service} {
		code, content := send("POST", path+"GetStatus", "application/json", "{}")
		if !strings.Contains(content, `"activeController"`) {
			t.Errorf("the response of %s is %d %s, expected a status", path, code, content)
		}
	}

	request := &epochvolv1.CreateVolumesRequest{Clone: &epochvolv1.Clone{}}
	request.Clone.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 9999, protowire.VarintType), 1))
	_, err := epochvolv1connect.NewAdminServiceClient(c.httpClients[0], c.getURL(0)).CreateVolumes(t.Context(), request)
	if connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), "unknown field number 9999") {
		t.Errorf("the error of a binary request is %v, expected a refusal that names field 9999", err)
	}
}
