package admin

import (
	"embed"
	"net/http"
)

//go:embed page/index.html page/*.css page/*.js
var pageFiles embed.FS

// contentSecurityPolicy backs up the page's rule that names from clients are only ever text nodes.
const contentSecurityPolicy = "default-src 'self'; img-src data:; frame-ancestors 'none'; require-trusted-types-for 'script'"

func addPage(mux *http.ServeMux) {
	mux.Handle("GET /page/", http.FileServerFS(pageFiles))
	mux.HandleFunc("GET /{$}", func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		http.ServeFileFS(response, request, pageFiles, "page/index.html")
	})
}
