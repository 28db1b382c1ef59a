// Rider serves the page on which a rider follows a trip. The page connects to the cluster itself, with MQTT over
// WebSocket, so this server only tells it the addresses and its token. docs/tutorial.md runs it.
package main

import (
	"embed"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"net"
	"net/http"
	"os"
	"strings"
)

//go:embed page
var pageFiles embed.FS

var (
	listenAddress = flag.String("listen", "127.0.0.1:8080", "`address` of the page")
	webSocketURLs = flag.String("websocket", "", "WebSocket `URLs` of the gateways, separated by commas (required)")
	libraryPath   = flag.String("mqtt-js", "node_modules/mqtt/dist/mqtt.esm.js", "`path` of MQTT.js as a module")
	tokenPath     = flag.String("token-file", "", "`path` of the token that every visitor gets, for a secured cluster")
)

func main() {
	flag.Parse()
	if *webSocketURLs == "" {
		log.Fatal("--websocket is empty, expected URLs such as ws://HOST:7403/mqtt")
	}
	if _, err := os.Stat(*libraryPath); err != nil {
		log.Fatalf("find MQTT.js (install it with `npm ci`): %v", err)
	}
	page, _ := fs.Sub(pageFiles, "page") // The name is valid.
	http.Handle("GET /", http.FileServerFS(page))
	http.HandleFunc("GET /mqtt.js", func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, *libraryPath) })
	http.HandleFunc("GET /access.json", serveAccess)
	listener, err := net.Listen("tcp", *listenAddress)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("Open http://%s/?trip=42\n", listener.Addr())
	log.Fatal(http.Serve(listener, nil))
}

// serveAccess is where a real application signs a token for the logged-in rider's trip, and shuffles the URLs.
func serveAccess(w http.ResponseWriter, _ *http.Request) {
	var token []byte
	if *tokenPath != "" {
		var err error
		if token, err = os.ReadFile(*tokenPath); err != nil {
			log.Print(err)
			http.Error(w, "the rider's token is unavailable", http.StatusInternalServerError)
			return
		}
	}
	_ = json.NewEncoder(w).Encode(map[string]any{
		"urls": strings.Split(*webSocketURLs, ","), "token": strings.TrimSpace(string(token)),
	})
}
