package nbd_test

import (
	"bytes"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd"
)

// unsupportedResendSocket sends version 0 of the resend option, which the server refuses.
type unsupportedResendSocket struct{ net.Conn }

func (s unsupportedResendSocket) Write(data []byte) (int, error) {
	const prefix = "EPVN\x00\x00\x00\x0c\x00\x00\x00" // The last byte of the version follows.
	return s.Conn.Write(bytes.Replace(data, []byte(prefix+"\x01"), []byte(prefix+"\x00"), 1))
}

// A write that was first sent without its number would take effect twice after a resend.
func TestDialFailsIfServerRefusesWriteNumbers(t *testing.T) {
	f := startFixture(t, nbd.ServerOptions{})
	connection, err := nbd.DialExport(t.Context(), f.GetURI("disk"), nbd.DialOptions{
		SessionID: 1, UseWriteNumbers: true,
		AdoptConnection: func(socket net.Conn) (net.Conn, error) { return unsupportedResendSocket{socket}, nil },
	})
	if err == nil {
		defer connection.Close()
	}
	if !strings.Contains(fmt.Sprint(err), "does not support the resend option") {
		t.Errorf("DialExport returned %v, expected a refusal of the resend option", err)
	}
}
