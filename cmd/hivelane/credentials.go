package main

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/auth"
)

func newCredentialsCommand() *cobra.Command {
	var hosts []string
	var renew, rotateTokenKey bool
	command := &cobra.Command{
		Use:   "credentials DIR",
		Short: "Generate or renew the certificates, keys and tokens of a cluster",
		Long: `Generate a complete set of credentials in DIR, which must be empty or absent:

  DIR/node/    for every node (--credentials DIR/node): certificates, token keys, the admin token and the
               viewer token, which permits no changes
  DIR/client/  for clients: the CA to trust, and a token with every permission that lasts 7 days
  DIR/issuer/  the private keys of the CAs and of the token issuer; keep them off the nodes

--renew and --rotate-token-key change an existing set. Copy DIR/node to the nodes afterwards;
they reload it without a restart.`,
		Example: `  hivelane credentials secrets --host pubsub.example.com --host 10.0.0.11
  hivelane credentials secrets --renew --host 10.0.0.12
  hivelane credentials secrets --rotate-token-key`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			report, err := changeCredentials(arguments[0], hosts, renew, rotateTokenKey)
			if err == nil {
				_, err = fmt.Fprint(command.OutOrStdout(), report)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&hosts, "host", nil, "DNS `name` or IP address by which clients and operators reach nodes (repeatable; loopback is included)")
	flags.BoolVar(&renew, "renew", false, "replace the node certificates, keeping the CAs and the hosts")
	flags.BoolVar(&rotateTokenKey, "rotate-token-key", false, "replace the token signing key and renew client/token; tokens of the previous key stay valid, and no older ones")
	command.MarkFlagsMutuallyExclusive("rotate-token-key", "renew")
	command.MarkFlagsMutuallyExclusive("rotate-token-key", "host")
	return command
}

// changeCredentials returns a report that tells the operator what to do next.
func changeCredentials(directory string, hosts []string, renew, rotateTokenKey bool) (string, error) {
	getPath := func(name string) string { return filepath.Join(directory, name) }
	expiry := time.Now().Add(auth.CertificateValidity).Format(time.DateOnly)
	switch {
	case renew:
		report := fmt.Sprintf("Renewed the certificates until %s. Copy %s to every node.\n", expiry, getPath(auth.NodeDirectory))
		// With two, the renewal fails.
		if paths := auth.ListForeignCertificates(directory); len(paths) == 1 {
			report += fmt.Sprintf("%s is from another CA, and was not renewed.\n", getPath(paths[0]))
		}
		return report, auth.RenewCertificates(directory, hosts)
	case rotateTokenKey:
		return fmt.Sprintf(`Rotated the token key, and renewed %s for 7 days.
Copy %s to every node before you issue new tokens. Tokens of the previous key then stay valid.
Tokens of any older key become invalid, and the nodes close their connections.
`, getPath(auth.ClientTokenPath), getPath(auth.NodeDirectory)), auth.RotateTokenKey(directory)
	}
	return fmt.Sprintf(`Generated credentials. The certificates expire on %s.

Nodes:       hivelane serve --credentials %s ...
Clients:     hivelane sub --tls-ca %s --token-file %s TOPIC
Operators:   export HIVELANE_TLS_CA=%[3]s HIVELANE_ADMIN_TOKEN_FILE=%[5]s
More tokens: hivelane token --key %s --subject NAME --subscribe PATTERN
`, expiry, getPath(auth.NodeDirectory), getPath(auth.ClientCAPath), getPath(auth.ClientTokenPath),
		getPath(auth.AdminTokenPath), getPath(auth.SigningKeyPath)), auth.Generate(directory, hosts)
}
