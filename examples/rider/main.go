// Rider serves a web page that follows a moving driver over MQTT, and publishes that driver's location.
// The page resumes after its last position when it comes back online, so its route has no hole.
//
// From the repository's root, with `hivelane dev` running:
//
//	npm ci
//	go run ./examples/rider
package main

import (
	"context"
	"embed"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"math"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/hivelane/hivelane/client"
)

const (
	topic           = "trip/42/location"
	publishInterval = 100 * time.Millisecond
)

//go:embed page
var pageFiles embed.FS

func main() {
	server := flag.String("server", "127.0.0.1:7400", "client `address` of a gateway, for the driver")
	webSocketURL := flag.String("websocket", "ws://127.0.0.1:7403/mqtt", "WebSocket `URL` of a gateway, for the page")
	listenAddress := flag.String("listen", "127.0.0.1:8080", "`address` of the page")
	libraryPath := flag.String("mqtt-js", "node_modules/mqtt/dist/mqtt.esm.js", "`path` of MQTT.js as a module")
	flag.Parse()
	log.Fatal(run(context.Background(), *server, *webSocketURL, *listenAddress, *libraryPath))
}

func run(ctx context.Context, server, webSocketURL, listenAddress, libraryPath string) error {
	if _, err := os.Stat(libraryPath); err != nil {
		return fmt.Errorf("find MQTT.js (install it with `npm ci`): %w", err)
	}
	conn, err := client.Connect(ctx, []string{server})
	if err != nil {
		return err
	}
	defer conn.Close()
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return err
	}
	go publishLocations(ctx, conn)
	fmt.Printf("Open http://%s/\n", listener.Addr())
	return http.Serve(listener, newHandler(webSocketURL, libraryPath))
}

func newHandler(webSocketURL, libraryPath string) http.Handler {
	mux := http.NewServeMux()
	page, _ := fs.Sub(pageFiles, "page") // The name is valid.
	mux.Handle("GET /", http.FileServerFS(page))
	mux.HandleFunc("GET /mqtt.js", func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, libraryPath) })
	mux.HandleFunc("GET /trip.json", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(map[string]string{"url": webSocketURL, "topic": topic})
	})
	return mux
}

// publishLocations moves the driver along a closed curve, with coordinates from 0 to 100.
func publishLocations(ctx context.Context, conn *client.Conn) {
	for step := 0.0; ctx.Err() == nil; step++ {
		location := fmt.Appendf(nil, `{"x":%.2f,"y":%.2f,"unixMillis":%d}`, 50+45*math.Sin(step/60), 50+45*math.Sin(step/40), time.Now().UnixMilli())
		if _, err := conn.Publish(ctx, topic, location); err != nil {
			log.Print(err)
		}
		time.Sleep(publishInterval)
	}
}
