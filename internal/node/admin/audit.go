package admin

import (
	"bufio"
	"io"
	"log/slog"
	"net/http"
)

// maxLoggedBodyBytes limits the part of a request's body that its log record repeats.
const maxLoggedBodyBytes = 4096

// statusRecorder remembers the status code of a response.
type statusRecorder struct {
	http.ResponseWriter
	statusCode int
}

func (r *statusRecorder) WriteHeader(statusCode int) {
	r.statusCode = statusCode
	r.ResponseWriter.WriteHeader(statusCode)
}

// logActions logs each request that can change the cluster. The record precedes the action, because the
// node may crash during it. A failure adds a second record.
func logActions(logger *slog.Logger, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if isQuery(request) {
			handler.ServeHTTP(response, request)
			return
		}
		reader := bufio.NewReaderSize(request.Body, maxLoggedBodyBytes)
		body, _ := reader.Peek(maxLoggedBodyBytes) // A short body is usual, and handler rejects a truncated one.
		request = request.Clone(request.Context())
		request.Body = io.NopCloser(reader)
		actionLogger := logger.With("method", request.Method, "path", request.URL.RequestURI(), "body", string(body),
			"remote_address", request.RemoteAddr)
		if token := getBearerToken(request); token != "" {
			actionLogger = actionLogger.With("token_id", formatTokenID(token))
		}
		// A host's admin process sets this header to its client's address.
		if forwardedFor := request.Header.Get("X-Forwarded-For"); forwardedFor != "" {
			actionLogger = actionLogger.With("forwarded_for", forwardedFor)
		}
		actionLogger.Info("administrative action requested")
		recorder := &statusRecorder{ResponseWriter: response, statusCode: http.StatusOK}
		handler.ServeHTTP(recorder, request)
		if recorder.statusCode >= http.StatusBadRequest {
			actionLogger.Warn("administrative action failed", "status_code", recorder.statusCode)
		}
	})
}
