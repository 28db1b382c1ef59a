package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/google/renameio/v2"

	"github.com/hivelane/hivelane/internal/base/textfile"
)

// Paths within a generated credential set.
const (
	// NodeDirectory is the part that every node needs: Config.Directory.
	NodeDirectory = "node"
	// ClientCAPath is the certificate that clients trust.
	ClientCAPath = "client/ca.pem"
	// ClientTokenPath is a short-lived token with every permission, for the first commands.
	ClientTokenPath = "client/token"
	// AdminTokenPath authorizes calls to the admin port.
	AdminTokenPath = NodeDirectory + "/" + adminTokenFile
	// ViewerTokenPath authorizes only the calls that change nothing.
	ViewerTokenPath = NodeDirectory + "/" + viewerTokenFile
	// SigningKeyPath is the key that signs tokens.
	SigningKeyPath = "issuer/token-key.pem"

	peerCAKeyPath   = "issuer/peer-ca-key.pem"
	clientCAKeyPath = "issuer/ca-key.pem"
)

const (
	// CertificateValidity is the lifetime of node certificates. Apple's clients accept at most 825 days.
	CertificateValidity = 2 * 365 * 24 * time.Hour
	// ClientTokenValidity is the lifetime of the token at ClientTokenPath.
	ClientTokenValidity = 7 * 24 * time.Hour
	caValidity          = 10 * 365 * 24 * time.Hour

	publicKeyBlock = "PUBLIC KEY"

	peerCACommonName   = "Hivelane peer CA"
	serverCACommonName = "Hivelane server CA"
)

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)

// Generate writes a complete credential set to directory, which must be empty or absent. The server
// certificate is valid for hosts (DNS names and IP addresses) and for loopback.
func Generate(directory string, hosts []string) error {
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return fmt.Errorf("directory %q is not empty: existing credentials are never overwritten; "+
			"to add a host to them, use --renew --host", directory)
	}
	server := &x509.Certificate{DNSNames: []string{"localhost"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback}}
	if err := addHosts(server, hosts); err != nil {
		return err
	}
	set := credentialSet(directory)
	// Two CAs, so that the certificate which faces clients can never pass for a node's.
	if err := set.writeCA(peerCACommonName, NodeDirectory+"/"+peerCAFile, peerCAKeyPath); err != nil {
		return err
	}
	if err := set.writeCA(serverCACommonName, ClientCAPath, clientCAKeyPath); err != nil {
		return err
	}
	if err := errors.Join(set.writePeerCertificate(), set.writeServerCertificate(server)); err != nil {
		return err
	}
	if err := set.writeTokenKey(); err != nil {
		return err
	}
	token, err := set.signClientToken()
	if err != nil {
		return err
	}
	return errors.Join(set.writeFile(ClientTokenPath, token), set.writeFile(AdminTokenPath, []byte(rand.Text()+"\n")),
		set.writeFile(ViewerTokenPath, []byte(rand.Text()+"\n")))
}

// signClientToken returns the content of ClientTokenPath.
func (s credentialSet) signClientToken() ([]byte, error) {
	everything := []string{"#"}
	token, err := SignToken(s.getPath(SigningKeyPath), TokenRequest{
		Subject:     "operator",
		ExpiresAt:   time.Now().Add(ClientTokenValidity),
		Permissions: Permissions{Publish: everything, Subscribe: everything, Filter: everything, Group: []string{"+"}},
	})
	return []byte(token + "\n"), err
}

// ListForeignCertificates returns the paths of a set's node certificates that are from another PKI.
func ListForeignCertificates(directory string) (paths []string) {
	set := credentialSet(directory)
	for _, files := range []struct{ certificateFile, keyFile, issuerPath, issuerKeyPath, generatedIssuerName string }{
		{peerCertificateFile, peerKeyFile, NodeDirectory + "/" + peerCAFile, peerCAKeyPath, peerCACommonName},
		{serverCertificateFile, serverKeyFile, ClientCAPath, clientCAKeyPath, serverCACommonName},
	} {
		certificatePath := NodeDirectory + "/" + files.certificateFile
		certificate, err := set.readKeyPair(certificatePath, NodeDirectory+"/"+files.keyFile)
		// The name also covers a generated CA that has just been replaced.
		if err != nil || certificate.Leaf.Issuer.CommonName == files.generatedIssuerName {
			continue
		}
		if issuer, err := set.readKeyPair(files.issuerPath, files.issuerKeyPath); err != nil || certificate.Leaf.CheckSignatureFrom(issuer.Leaf) != nil {
			paths = append(paths, certificatePath)
		}
	}
	return paths
}

// RenewCertificates replaces the node certificates of a generated set, under the same CAs, except those of
// ListForeignCertificates. The server certificate keeps its hosts and gains addedHosts.
func RenewCertificates(directory string, addedHosts []string) error {
	const serverPath = NodeDirectory + "/" + serverCertificateFile
	set, foreignPaths := credentialSet(directory), ListForeignCertificates(directory)
	isPeerForeign := slices.Contains(foreignPaths, NodeDirectory+"/"+peerCertificateFile)
	if slices.Contains(foreignPaths, serverPath) {
		if len(addedHosts) > 0 || isPeerForeign {
			return fmt.Errorf("%s is from another CA, so renew it or add hosts there; nothing was changed", set.getPath(serverPath))
		}
		return set.writePeerCertificate()
	}
	previous, err := set.readKeyPair(serverPath, NodeDirectory+"/"+serverKeyFile)
	if err != nil {
		return err
	}
	server := &x509.Certificate{DNSNames: previous.Leaf.DNSNames, IPAddresses: previous.Leaf.IPAddresses}
	if err = addHosts(server, addedHosts); err == nil && !isPeerForeign {
		err = set.writePeerCertificate()
	}
	if err != nil {
		return err
	}
	return set.writeServerCertificate(server)
}

// RotateTokenKey replaces the signing key of a generated set. Nodes that receive the new key file
// accept tokens of the new key and of the previous one, and no older ones. The token at ClientTokenPath is
// renewed with the previous key, which nodes accept both before and after they receive the file.
func RotateTokenKey(directory string) error {
	set := credentialSet(directory)
	previous, err := readPrivateKey(set.getPath(SigningKeyPath))
	if err != nil {
		return err
	}
	token, err := set.signClientToken()
	if err != nil {
		return err
	}
	if err := set.writeFile(ClientTokenPath, token); err != nil {
		return err
	}
	return set.writeTokenKey(previous)
}

func addHosts(certificate *x509.Certificate, hosts []string) error {
	for _, host := range hosts {
		ip := net.ParseIP(host)
		switch {
		case ip == nil && !hostNamePattern.MatchString(host):
			return fmt.Errorf("host %q is neither a DNS name nor an IP address (it must have no port)", host)
		case certificate.VerifyHostname(host) == nil:
		case ip != nil:
			certificate.IPAddresses = append(certificate.IPAddresses, ip)
		default:
			certificate.DNSNames = append(certificate.DNSNames, host)
		}
	}
	return nil
}

// credentialSet is the directory of a generated set.
type credentialSet string

func (s credentialSet) getPath(name string) string { return filepath.Join(string(s), name) }

func (s credentialSet) writeCA(name, certificatePath, keyPath string) error {
	return s.writeCertificate(certificatePath, keyPath, nil, &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(caValidity),
		IsCA: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	})
}

func (s credentialSet) writePeerCertificate() error {
	return s.writeNodeCertificate(peerCertificateFile, peerKeyFile, NodeDirectory+"/"+peerCAFile, peerCAKeyPath, &x509.Certificate{
		Subject: pkix.Name{CommonName: "Hivelane node"}, DNSNames: []string{PeerName},
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	})
}

func (s credentialSet) writeServerCertificate(template *x509.Certificate) error {
	template.Subject.CommonName, template.ExtKeyUsage = "Hivelane server", []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	return s.writeNodeCertificate(serverCertificateFile, serverKeyFile, ClientCAPath, clientCAKeyPath, template)
}

func (s credentialSet) writeNodeCertificate(certificateFile, keyFile, issuerPath, issuerKeyPath string, template *x509.Certificate) error {
	issuer, err := s.readKeyPair(issuerPath, issuerKeyPath)
	if err != nil {
		return err
	}
	template.KeyUsage, template.NotAfter = x509.KeyUsageDigitalSignature, time.Now().Add(CertificateValidity)
	return s.writeCertificate(NodeDirectory+"/"+certificateFile, NodeDirectory+"/"+keyFile, issuer, template)
}

// writeCertificate certifies a new key with issuer, or with the key itself if issuer is nil.
func (s credentialSet) writeCertificate(certificatePath, keyPath string, issuer *tls.Certificate, template *x509.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.BasicConstraintsValid = true
	template.NotBefore = time.Now().Add(-24 * time.Hour) // Tolerates a machine whose clock is behind.
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return fmt.Errorf("create %s: %w", s.getPath(certificatePath), err)
	}
	if err := s.writePrivateKey(keyPath, key); err != nil {
		return err
	}
	leaf := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	return s.writeFile(certificatePath, append(leaf, s.readIssuerChain(certificatePath, issuer.Leaf)...))
}

// readIssuerChain returns the CA certificates of an existing file if one of them has issuer's key. A client that trusts only their root needs them.
func (s credentialSet) readIssuerChain(certificatePath string, issuer *x509.Certificate) (chain []byte) {
	content, _ := textfile.Read(s.getPath(certificatePath)) // A new set has no file yet.
	hasIssuer := false
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil && certificate.IsCA {
			chain = append(chain, pem.EncodeToMemory(block)...)
			hasIssuer = hasIssuer || slices.Equal(certificate.RawSubjectPublicKeyInfo, issuer.RawSubjectPublicKeyInfo)
		}
	}
	if !hasIssuer {
		return nil
	}
	return chain
}

// writeTokenKey creates a signing key, and makes nodes accept it along with previousKeys.
func (s credentialSet) writeTokenKey(previousKeys ...*ecdsa.PrivateKey) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	var publicKeys []byte
	for _, accepted := range append([]*ecdsa.PrivateKey{key}, previousKeys...) {
		encoded, err := x509.MarshalPKIXPublicKey(accepted.Public())
		if err != nil {
			return err
		}
		publicKeys = append(publicKeys, pem.EncodeToMemory(&pem.Block{Type: publicKeyBlock, Bytes: encoded})...)
	}
	// In this order, an interruption leaves a signing key that nodes accept.
	if err := s.writeFile(NodeDirectory+"/"+tokenKeysFile, publicKeys); err != nil {
		return err
	}
	return s.writePrivateKey(SigningKeyPath, key)
}

func (s credentialSet) writePrivateKey(name string, key *ecdsa.PrivateKey) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return s.writeFile(name, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}))
}

// writeFile replaces a file atomically, since a running node may read it. A new file is private to its owner.
func (s credentialSet) writeFile(name string, content []byte) error {
	path := s.getPath(name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(path, content, 0o600)
}

// readKeyPair selects the certificate of the key, since the file has two CAs while one replaces the other.
func (s credentialSet) readKeyPair(certificatePath, keyPath string) (*tls.Certificate, error) {
	certificates, certificateError := textfile.Read(s.getPath(certificatePath))
	key, keyError := textfile.Read(s.getPath(keyPath))
	if err := errors.Join(certificateError, keyError); err != nil {
		return nil, err
	}
	err := errors.New("there is no certificate")
	for block, rest := pem.Decode(certificates); block != nil; block, rest = pem.Decode(rest) {
		var pair tls.Certificate
		if pair, err = tls.X509KeyPair(pem.EncodeToMemory(block), key); err == nil {
			return &pair, nil
		}
	}
	return nil, fmt.Errorf("%s is not the key of a CA in %s: %w; if the CA was replaced, copy its key there",
		s.getPath(keyPath), s.getPath(certificatePath), err)
}

func readPrivateKey(path string) (*ecdsa.PrivateKey, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	key, err := jwt.ParseECPrivateKeyFromPEM(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}
