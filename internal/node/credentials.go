package node

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hivelane/hivelane/internal/base/problem"
)

// watchCredentials closes the connections of removed token keys, until ctx ends.
func (n *node) watchCredentials(ctx context.Context) {
	n.credentials.Watch(ctx, func() {
		// A node without an engine has no clients.
		if e := n.engine.Load(); e != nil && e.Gateway != nil {
			n.logger.Warn("a token key was removed, closing the connections that it authenticated")
			n.loop.Post(e.Gateway.CloseRevokedClients)
		}
	})
}

// listCredentialProblems describes the certificates that are due for renewal, an unusable file, and a failing identity
// provider. restartError is control.NodeReport.RestartError.
func (n *node) listCredentialProblems() (problems []problem.Problem, restartError string) {
	for _, expiry := range n.credentials.ListCertificateExpiries() {
		if text := expiry.DescribeProblem(time.Now()); text != "" {
			problems = append(problems, problem.New(problem.Credentials, "%s", text))
			if time.Now().After(expiry.StartDeadline) {
				restartError = text
			}
		}
	}
	if err := n.credentials.CheckFiles(); err != nil {
		// The error of an expired certificate has the current time.
		problems = append(problems, problem.New(problem.Credentials, "%s", err).WithMagnitude("files", 1))
		restartError = err.Error()
	}
	if status := n.credentials.GetJWKSStatus(); status.Problem != "" {
		// The text of the error can change with each fetch.
		problems = append(problems, problem.New(problem.Credentials, "%s", status.Problem).WithMagnitude("jwks", 1))
	}
	if n.credentials.CheckTokenKeys() != nil && n.config.servesClients() {
		problems = append(problems, problem.New(problem.NoTokenKeys, "it has no key to verify tokens, so it refuses every client; check --jwks-url"))
	}
	return problems, restartError
}

// credentialCollector reads the metrics of a node's credentials, which exist before it has joined.
type credentialCollector struct{ *node }

// Describe sends nothing, like metricCollector's.
func (credentialCollector) Describe(chan<- *prometheus.Desc) {}

func (c credentialCollector) Collect(metrics chan<- prometheus.Metric) {
	w := metricWriter(metrics)
	w.writeGauge("jwks_age_seconds", "Time since the token keys were last fetched from --jwks-url, or 0 without it.",
		c.credentials.GetJWKSStatus().Age.Seconds())
	for _, expiry := range c.credentials.ListCertificateExpiries() {
		w.writeGauge("certificate_expiry_timestamp_seconds", "Unix time at which a certificate expires.",
			float64(expiry.ExpiresAt.Unix()), "certificate", expiry.Name)
		w.writeGauge("certificate_renewal_timestamp_seconds", "Unix time from which a certificate is due for renewal.",
			float64(expiry.RenewAt.Unix()), "certificate", expiry.Name)
	}
}
