package admin

import (
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"slices"
	"strings"
)

// queryPaths take a POST because they have parameters, and change nothing. Every other POST is logged and needs the
// admin token, so a new action needs no code for either.
var queryPaths = []string{
	UsagePath, ClientsPath, ClosedClientsPath, GroupsPath, ConsumersPath, DeadLettersPath, TopicPath, SettingsPath,
	RefreshReportsPath,
}

func isQuery(request *http.Request) bool {
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
	return isRead || request.Method == http.MethodPost && slices.Contains(queryPaths, request.URL.Path)
}

// getBearerToken returns "" if the request has none.
func getBearerToken(request *http.Request) string {
	if scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	return ""
}

// formatTokenID identifies a token in logs without revealing it.
func formatTokenID(token string) string {
	digest := sha256.Sum256([]byte(token))
	return hex.EncodeToString(digest[:4])
}

func (c *Config) requireToken(handler http.Handler) http.Handler {
	if c.CheckToken == nil {
		return handler
	}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch token := getBearerToken(request); {
		case c.CheckToken(token):
			handler.ServeHTTP(response, request)
		case c.CheckViewerToken == nil || !c.CheckViewerToken(token):
			response.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(response, "this call needs the cluster's admin token (--admin-token, --admin-token-file or $HIVELANE_ADMIN_TOKEN)",
				http.StatusUnauthorized)
		case isQuery(request) && strings.HasPrefix(request.URL.Path, "/v1/"):
			handler.ServeHTTP(response, request)
		default:
			http.Error(response, "a viewer token permits neither changes nor profiles; use an admin token", http.StatusForbidden)
		}
	})
}
