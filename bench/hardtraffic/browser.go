package main

import (
	_ "embed"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

var mqttScriptPath = flag.String("mqtt-script", "node_modules/mqtt/dist/mqtt.min.js", "MQTT.js for the case browser")

//go:embed browser.html
var browserPage string

const pageAddress, proxyAddress = "127.0.55.10:8080", "127.0.55.10:8081"

// nginxConfiguration keeps the default buffering, and prefers host 0.
// Its arguments are the addresses above and those of the hosts.
const nginxConfiguration = `daemon off; master_process off; pid nginx.pid; events {}
http {
  access_log off;
  upstream gateways { server %[3]s; server %[4]s backup; server %[5]s backup; }
  server {
    listen %[2]s;
    location / { proxy_pass http://%[1]s; }
    location ~ ^/(subscribe/|mqtt$) {
      proxy_pass http://gateways;
      proxy_http_version 1.1;
      proxy_set_header Host $http_host;
      proxy_set_header Upgrade $http_upgrade;
      proxy_set_header Connection $http_connection;
    }
  }
}`

// runBrowser sends a burst to a page in Chromium, which follows it through nginx with EventSource and with MQTT.js.
func runBrowser() {
	load := traffic{prefix: "t/", topicCount: 1, messageCount: 10_000 * *scale, getSize: func(messageIndex int) int {
		if messageIndex%1000 == 999 {
			return 1 << 20
		}
		return 1 + messageIndex%200
	}}
	reports := make(chan string, 16)
	http.HandleFunc(
		"/page",
		func(response http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(response, browserPage) },
	)
	http.HandleFunc("/mqtt.min.js", func(response http.ResponseWriter, request *http.Request) {
		http.ServeFile(response, request, *mqttScriptPath)
	})
	http.HandleFunc("/report", func(_ http.ResponseWriter, request *http.Request) {
		text, _ := io.ReadAll(request.Body) // A partial report is a wrong one.
		reports <- string(text)
	})
	listener, err := net.Listen("tcp", pageAddress)
	abortOnError(err)
	go func() { abortOnError(http.Serve(listener, nil)) }()

	configuration := fmt.Sprintf(
		nginxConfiguration,
		pageAddress,
		proxyAddress,
		getAddress(0, 7403),
		getAddress(1, 7403),
		getAddress(2, 7403),
	)
	abortOnError(os.WriteFile(filepath.Join(cluster.directory, "nginx.conf"), []byte(configuration), 0o600))
	startHelper(exec.Command("nginx", "-p", cluster.directory, "-c", "nginx.conf", "-e", "nginx.log"))
	waitForListener(proxyAddress)
	startHelper(
		exec.Command("chromium", "--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking",
			"--remote-debugging-port=0", "--user-data-dir="+filepath.Join(cluster.directory, "chromium"),
			fmt.Sprintf("http://%s/page?count=%d", proxyAddress, load.messageCount)),
	)

	var checksum uint32
	for messageIndex := range load.messageCount {
		for _, value := range load.getPayload(messageIndex) {
			checksum = checksum*31 + uint32(value)
		}
	}
	expectReports := func(first, second string) {
		start := time.Now()
		for range 2 {
			report := <-reports
			fmt.Printf("%s after %.1f s\n", report, time.Since(start).Seconds())
			if report != first && report != second {
				reportWrongAnswer("the page reports %q, expected %q or %q", report, first, second)
			}
		}
	}
	expectReports("events subscribed", "websocket subscribed")
	runPhase("deliver", load.messageCount, func() {
		go load.publishAll()
		expectReports(fmt.Sprint("events ", checksum), fmt.Sprint("websocket ", checksum))
	})
}

func waitForListener(address string) {
	for {
		if connection, err := net.Dial("tcp", address); err == nil {
			abortOnError(connection.Close())
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}
