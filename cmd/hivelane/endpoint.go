package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/hivelane/hivelane/internal/base/textfile"
)

// The defaults are the first gateway of a default `hivelane dev`.
const (
	defaultServerAddress = "127.0.0.1:7400"
	defaultAdminAddress  = "127.0.0.1:7401"
)

// adminTimeout limits an admin call whose context has no deadline.
const adminTimeout = 30 * time.Second

// maxErrorBytes limits how much of an error response is shown.
const maxErrorBytes = 4 << 10

// tlsFlags select how a command verifies the node that it connects to.
type tlsFlags struct {
	useTLS bool
	caFile string
}

func (f *tlsFlags) addFlags(flags *pflag.FlagSet) {
	flags.BoolVar(&f.useTLS, "tls", false, "connect with TLS and trust the system's certificate authorities")
	flags.StringVar(&f.caFile, "tls-ca", "", "connect with TLS and trust the certificate authorities in this PEM `file`")
}

// loadTLSConfig returns nil unless a flag asks for TLS.
func (f *tlsFlags) loadTLSConfig() (*tls.Config, error) {
	if f.caFile == "" {
		if f.useTLS {
			return &tls.Config{}, nil
		}
		return nil, nil
	}
	certificates, err := textfile.Read(f.caFile)
	if err != nil {
		return nil, newUsageError("--tls-ca: %w", err)
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(certificates) {
		return nil, newUsageError("--tls-ca: %s contains no PEM certificate", f.caFile)
	}
	return &tls.Config{RootCAs: pool}, nil
}

// serverFlags select the gateways of a client command.
type serverFlags struct {
	tlsFlags
	servers []string
	token   string
	// tokenPath is empty without --token-file.
	tokenPath string
}

func addServerFlags(command *cobra.Command) *serverFlags {
	f := &serverFlags{}
	flags := newSettingSet()
	flags.StringSliceVar(&f.servers, "server", []string{defaultServerAddress}, "client `addresses` of gateways, separated by commas ($HIVELANE_SERVER)")
	flags.StringVar(&f.token, "token", "", "`JWT` that authenticates the client ($HIVELANE_TOKEN)")
	flags.Var(fileContent{&f.tokenPath, &f.token}, "token-file", "read --token from this file, and again whenever it changes")
	f.addFlags(flags)
	addSettings(command, flags)
	return f
}

// adminFlags select the node that answers an operator's command.
type adminFlags struct {
	tlsFlags
	address string
	token   string
}

func addAdminFlags(command *cobra.Command) *adminFlags {
	f := &adminFlags{}
	flags := newSettingSet()
	flags.StringVar(&f.address, "admin", defaultAdminAddress, "admin `address` of any node ($HIVELANE_ADMIN)")
	flags.StringVar(&f.token, "admin-token", "", "`token` of a cluster with credentials ($HIVELANE_ADMIN_TOKEN)")
	flags.Var(fileContent{new(string), &f.token}, "admin-token-file", "read --admin-token from the first line of this file")
	f.addFlags(flags)
	addSettings(command, flags)
	return f
}

// adminError is an answer with a status other than 2xx.
type adminError struct {
	statusCode int
	text       string
}

func (e *adminError) Error() string { return e.text }

// isUnauthorized reports whether a node refused the admin token, which waiting does not change.
func isUnauthorized(err error) bool {
	answer, found := errors.AsType[*adminError](err)
	return found && answer.statusCode == http.StatusUnauthorized
}

// call sends request as JSON to path, which may have a query, and decodes the answer into response.
// Either may be nil. The error of a status other than 2xx contains the response body.
func (f *adminFlags) call(ctx context.Context, method, path string, request, response any) error {
	if _, ok := ctx.Deadline(); !ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, adminTimeout)
		defer cancel()
	}
	tlsConfig, err := f.loadTLSConfig()
	if err != nil {
		return err
	}
	body, isEncoded := request.(io.Reader)
	if request != nil && !isEncoded {
		encoded, err := json.Marshal(request)
		if err != nil {
			return fmt.Errorf("encode the request for %s: %w", path, err)
		}
		body = bytes.NewReader(encoded)
	}
	httpRequest, err := http.NewRequestWithContext(ctx, method, f.getBaseURL(tlsConfig != nil)+path, body)
	if err != nil {
		return newUsageError("--admin %q: %w", f.address, err)
	}
	httpRequest.Header.Set("Content-Type", "application/json")
	if isEncoded {
		// A paused node thereby gets the body only once it runs again, and not at all if the caller has given up.
		httpRequest.Header.Set("Expect", "100-continue")
	}
	if f.token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+strings.TrimSpace(f.token))
	}
	httpResponse, err := newAdminClient(tlsConfig, newAdminDialer(ctx, httpRequest.URL, tlsConfig)).Do(httpRequest)
	if err != nil {
		return fmt.Errorf("call the admin address %s (set it with --admin): %w", f.address, err)
	}
	defer httpResponse.Body.Close()
	if httpResponse.StatusCode >= http.StatusMultipleChoices {
		message, _ := io.ReadAll(io.LimitReader(httpResponse.Body, maxErrorBytes))
		if bytes.Contains(message, []byte("HTTP request to an HTTPS server")) {
			return fmt.Errorf("the admin address %s requires TLS: set --tls-ca or --tls", f.address)
		}
		return &adminError{httpResponse.StatusCode, fmt.Sprintf("%s (%s from %s)", bytes.TrimSpace(message), httpResponse.Status, f.address)}
	}
	if response == nil {
		return nil
	}
	if err := json.NewDecoder(httpResponse.Body).Decode(response); err != nil {
		return fmt.Errorf("decode the response of %s to %s: %w", f.address, path, err)
	}
	return nil
}

// getBaseURL accepts both HOST:PORT and the URL of the dashboard.
func (f *adminFlags) getBaseURL(useTLS bool) string {
	switch {
	case strings.Contains(f.address, "://"):
		return strings.TrimSuffix(f.address, "/")
	case useTLS:
		return "https://" + f.address
	default:
		return "http://" + f.address
	}
}
