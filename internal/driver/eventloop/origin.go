package eventloop

import (
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// anyOrigin is the allowed origin that admits every page.
const anyOrigin = "*"

var (
	defaultPorts = map[string]string{"http": "80", "https": "443", "ws": "80", "wss": "443"}
	// A browser sends an international name in Punycode, so no other name could match.
	hostNamePattern = regexp.MustCompile(`^[a-z0-9._-]+$`)
)

// normalizeOrigin returns the scheme, host and effective port by which RFC 6454 compares origins, or "" if text is not
// an origin.
func normalizeOrigin(text string) string {
	text = strings.ToLower(text)
	parsed, err := url.Parse(text)
	if err != nil || text != parsed.Scheme+"://"+parsed.Host {
		return ""
	}
	host, port := parsed.Hostname(), defaultPorts[parsed.Scheme]
	if address, err := netip.ParseAddr(host); err == nil {
		host = address.String()
	} else if !hostNamePattern.MatchString(host) {
		return ""
	}
	if parsed.Port() != "" {
		number, err := strconv.ParseUint(parsed.Port(), 10, 16)
		if err != nil {
			return ""
		}
		port = strconv.FormatUint(number, 10)
	}
	return parsed.Scheme + "://" + net.JoinHostPort(host, port)
}

func isSameOrigin(first, second string) bool {
	normalized := normalizeOrigin(first)
	return normalized != "" && normalized == normalizeOrigin(second)
}

// ValidateOrigins refuses an allowed origin that no page could have.
func ValidateOrigins(allowedOrigins []string) error {
	for _, origin := range allowedOrigins {
		if origin != anyOrigin && normalizeOrigin(origin) == "" {
			return fmt.Errorf(`origin is %q, expected "*" or "SCHEME://HOST[:PORT]" in ASCII, without a path or a wildcard`,
				origin)
		}
	}
	return nil
}

// IsOriginListed reports whether allowedOrigins admits a request with that Origin field.
func IsOriginListed(allowedOrigins []string, origin string) bool {
	return slices.ContainsFunc(allowedOrigins, func(allowed string) bool {
		return allowed == anyOrigin || isSameOrigin(allowed, origin)
	})
}
