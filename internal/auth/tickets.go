package auth

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync"
	"time"
)

// ticketKeyPeriod is how long one key encrypts new session tickets.
const ticketKeyPeriod = 24 * time.Hour

// ticketKeyOffsets lists the periods whose keys decrypt tickets, relative to the current one, whose key encrypts.
// They cover the 7 days for which crypto/tls accepts a ticket, and a node whose clock is ahead.
var ticketKeyOffsets = []int64{0, -1, -2, -3, -4, -5, -6, -7, 1}

// sessionTickets lets a TLS 1.3 session resume on every node that has the same server key, also after a restart.
// The ticket keys are derived from that key, whose holder can impersonate the server anyway. A ticket replaces
// the certificate only: the client's token is verified on every connection.
type sessionTickets struct {
	getCertificate func() serverCredentials
	getTime        func() time.Time
	// local has random keys that crypto/tls rotates. A TLS 1.2 ticket holds the secret of the session's traffic,
	// so a derived key would end forward secrecy. TLS 1.3 makes a new key exchange when it resumes.
	local tls.Config

	mutex sync.Mutex // Guards the remaining fields.
	// shared has the keys that were derived from certificate for period.
	shared      *tls.Config
	certificate *tls.Certificate
	period      int64
}

// enableSharedTickets makes config, whose certificate is the result of getCertificate, use sessionTickets.
func enableSharedTickets(config *tls.Config, getCertificate func() serverCredentials, getTime func() time.Time) {
	tickets := &sessionTickets{getCertificate: getCertificate, getTime: getTime}
	config.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		keys, err := tickets.selectKeys(state.Version)
		if err != nil {
			return nil, err
		}
		return keys.EncryptTicket(state, session)
	}
	config.UnwrapSession = func(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
		keys, err := tickets.selectKeys(state.Version)
		if err != nil {
			return nil, err
		}
		return keys.DecryptTicket(ticket, state)
	}
}

// selectKeys returns the configuration that holds the current ticket keys for a TLS version.
func (t *sessionTickets) selectKeys(version uint16) (*tls.Config, error) {
	if version != tls.VersionTLS13 {
		return &t.local, nil
	}
	certificate, period := t.getCertificate().certificate, t.getTime().Unix()/int64(ticketKeyPeriod/time.Second)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if certificate != t.certificate || period != t.period {
		keys, err := deriveTicketKeys(certificate, period)
		if err != nil {
			return nil, fmt.Errorf("derive session ticket keys: %w", err)
		}
		t.shared, t.certificate, t.period = new(tls.Config), certificate, period
		t.shared.SetSessionTicketKeys(keys)
	}
	return t.shared, nil
}

// deriveTicketKeys uses the certificate as the salt, so that a renewal ends all sessions even if it keeps the key.
func deriveTicketKeys(certificate *tls.Certificate, period int64) ([][32]byte, error) {
	secret, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return nil, err
	}
	keys := make([][32]byte, len(ticketKeyOffsets))
	for index, offset := range ticketKeyOffsets {
		label := fmt.Sprintf("hivelane session ticket key %d", period+offset)
		key, err := hkdf.Key(sha256.New, secret, certificate.Certificate[0], label, len(keys[index]))
		if err != nil {
			return nil, err
		}
		keys[index] = [32]byte(key)
	}
	return keys, nil
}
