// Rider serves a web page that follows a moving driver over MQTT, and publishes that driver's location.
// The page resumes after its last position after a reload, a time offline or a gateway's death, so its route has no hole.
//
// From the repository's root, with `hivelane dev` running:
//
//	npm ci
//	go run ./examples/rider
//
// For a cluster with credentials, add --tls-ca, both token files and wss URLs. The browser must trust the CA.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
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
	"strings"
	"time"

	"github.com/hivelane/hivelane/client"
)

const (
	topic           = "trip/42/location"
	publishInterval = 100 * time.Millisecond
)

//go:embed page
var pageFiles embed.FS

type options struct {
	servers, webSocketURLs, listenAddress, libraryPath string
	authorityPath, driverTokenPath, riderTokenPath     string
}

func main() {
	var o options
	flag.StringVar(&o.servers, "server", "127.0.0.1:7400,127.0.0.1:7405", "client `addresses` of the gateways, for the driver")
	flag.StringVar(&o.webSocketURLs, "websocket", "ws://127.0.0.1:7403/mqtt,ws://127.0.0.1:7408/mqtt", "WebSocket `URLs` of the gateways, for the page")
	flag.StringVar(&o.listenAddress, "listen", "127.0.0.1:8080", "`address` of the page")
	flag.StringVar(&o.libraryPath, "mqtt-js", "node_modules/mqtt/dist/mqtt.esm.js", "`path` of MQTT.js as a module")
	flag.StringVar(&o.authorityPath, "tls-ca", "", "`path` of the CA certificate of gateways that require TLS")
	flag.StringVar(&o.driverTokenPath, "driver-token-file", "", "`path` of a token that may publish to "+topic)
	flag.StringVar(&o.riderTokenPath, "rider-token-file", "", "`path` of a token that may subscribe to it, which every visitor of the page gets")
	flag.Parse()
	log.Fatal(o.run(context.Background()))
}

func (o *options) run(ctx context.Context) error {
	if _, err := os.Stat(o.libraryPath); err != nil {
		return fmt.Errorf("find MQTT.js (install it with `npm ci`): %w", err)
	}
	conn, err := o.connectDriver(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	listener, err := net.Listen("tcp", o.listenAddress)
	if err != nil {
		return err
	}
	go publishLocations(ctx, conn)
	fmt.Printf("Open http://%s/\n", listener.Addr())
	return http.Serve(listener, o.newHandler())
}

func (o *options) connectDriver(ctx context.Context) (*client.Conn, error) {
	token, err := readToken(o.driverTokenPath)
	if err != nil {
		return nil, err
	}
	var tlsConfig *tls.Config
	if o.authorityPath != "" {
		certificate, err := os.ReadFile(o.authorityPath)
		if err != nil {
			return nil, err
		}
		tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !tlsConfig.RootCAs.AppendCertsFromPEM(certificate) {
			return nil, fmt.Errorf("--tls-ca: %s has no PEM certificate", o.authorityPath)
		}
	}
	return client.Connect(ctx, strings.Split(o.servers, ","), client.WithTLS(tlsConfig), client.WithToken(token))
}

func readToken(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	content, err := os.ReadFile(path)
	return strings.TrimSpace(string(content)), err
}

func (o *options) newHandler() http.Handler {
	mux := http.NewServeMux()
	page, _ := fs.Sub(pageFiles, "page") // The name is valid.
	mux.Handle("GET /", http.FileServerFS(page))
	mux.HandleFunc("GET /mqtt.js", func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, o.libraryPath) })
	// A real application signs a token for the logged-in rider here, and shuffles the URLs.
	mux.HandleFunc("GET /trip.json", func(w http.ResponseWriter, _ *http.Request) {
		token, err := readToken(o.riderTokenPath)
		if err != nil {
			log.Print(err)
			http.Error(w, "the rider's token is unavailable", http.StatusInternalServerError)
			return
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"urls": strings.Split(o.webSocketURLs, ","), "topic": topic, "token": token})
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
