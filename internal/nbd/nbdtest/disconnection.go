package nbdtest

import (
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd"
)

// SendZeroesAndDisconnect sends writeCount write-zeroes and NBD_CMD_DISC, and closes without waiting.
func SendZeroesAndDisconnect(t testing.TB, uri string, writeCount int) {
	var socket net.Conn
	_, err := nbd.DialExport(t.Context(), uri, nbd.DialOptions{AdoptConnection: func(connection net.Conn) (net.Conn, error) {
		socket = connection
		return connection, nil
	}})
	RequireSuccess(t, err)

	// A header is magic(4) flags(2) command(2) cookie(8) offset(8) length(4).
	zeroes := "\x25\x60\x95\x13\x00\x00\x00\x06" + strings.Repeat("\x00", 19) + "\x04"
	disconnect := "\x25\x60\x95\x13\x00\x00\x00\x02" + strings.Repeat("\x00", 20)
	_, err = socket.Write([]byte(strings.Repeat(zeroes, writeCount) + disconnect))
	RequireSuccess(t, errors.Join(err, socket.Close()))
}
