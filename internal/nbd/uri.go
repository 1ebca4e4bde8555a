package nbd

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"strings"
)

const defaultPort = "10809"

// URI locates an export: nbd://HOST[:PORT]/NAME, or nbd+unix:///NAME?socket=PATH.
// The schemes nbds and nbds+unix require TLS.
type URI struct {
	// Address is host:port, or the socket's path if IsUnix is set.
	Address    string
	ExportName string
	IsTLS      bool
	IsUnix     bool
}

// ParseURI parses an NBD URI. The default port is 10809.
func ParseURI(text string) (URI, error) {
	parsed, err := url.Parse(text)
	if err != nil {
		return URI{}, fmt.Errorf("parse NBD URI: %w", err)
	}
	scheme, isUnix := strings.CutSuffix(parsed.Scheme, "+unix")
	uri := URI{ExportName: strings.TrimPrefix(parsed.Path, "/"), IsTLS: scheme == "nbds", IsUnix: isUnix}
	switch {
	case scheme != "nbd" && scheme != "nbds":
		return URI{}, fmt.Errorf("parse NBD URI %q: scheme is %q, expected nbd, nbds, nbd+unix or nbds+unix", text, parsed.Scheme)
	case len(uri.ExportName) > maxStringBytes:
		return URI{}, fmt.Errorf("parse NBD URI: export name has %d bytes, expected at most %d", len(uri.ExportName), maxStringBytes)
	case isUnix:
		if uri.Address = parsed.Query().Get("socket"); uri.Address == "" {
			return URI{}, fmt.Errorf("parse NBD URI %q: the socket parameter is missing", text)
		}
	case parsed.Hostname() == "":
		return URI{}, fmt.Errorf("parse NBD URI %q: the host is missing", text)
	case strings.Contains(parsed.Hostname(), ":") && !strings.HasPrefix(parsed.Host, "["):
		return URI{}, fmt.Errorf("parse NBD URI %q: an IPv6 host requires brackets", text)
	default:
		uri.Address = net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), defaultPort))
	}
	return uri, nil
}

// String returns the text that ParseURI accepts.
func (u URI) String() string {
	formatted := url.URL{Scheme: "nbd", Path: "/" + u.ExportName}
	if u.IsTLS {
		formatted.Scheme = "nbds"
	}
	if u.IsUnix {
		formatted.Scheme += "+unix"
		// NBD clients do not decode "+" as a space, and "/" needs no escape in a query.
		formatted.RawQuery = "socket=" + strings.NewReplacer("+", "%20", "%2F", "/").Replace(url.QueryEscape(u.Address))
	} else {
		formatted.Host = u.Address
	}
	return formatted.String()
}
