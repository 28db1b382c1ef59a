// Package tcpack saves the packets in which TCP would acknowledge the first frames of a connection.
package tcpack
