// Package statuspage holds the read-only status page. The page has no data of its own: the browser
// calls the AdminService of the controller that served it, with the same credentials.
package statuspage

import (
	"embed"
	"net/http"
)

//go:embed assets
var assets embed.FS

// contentSecurityPolicy admits only the page's own files. Trusted Types make every assignment of a string as HTML fail.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// NewHandler serves the page at / and its files under /assets/.
func NewHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(writer, request, assets, "assets/page.html")
	})
	mux.Handle("GET /assets/{name}", http.FileServerFS(assets))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("Cache-Control", "no-cache")
		writer.Header().Set("Referrer-Policy", "no-referrer")
		mux.ServeHTTP(writer, request)
	})
}
