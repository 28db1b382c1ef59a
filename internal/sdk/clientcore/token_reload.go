package clientcore

import "context"

// TokenReload returns the token for a dial, given the current one.
type TokenReload func(ctx context.Context, current string) string

type tokenReloadKey struct{}

// WithTokenReload makes the Conn of a client.Connect with the returned context call reload before each dial. It is for
// --token-file, whose connection must end if its token is refused, as one with a token source does not.
func WithTokenReload(ctx context.Context, reload TokenReload) context.Context {
	return context.WithValue(ctx, tokenReloadKey{}, reload)
}

// FindTokenReload returns the argument of WithTokenReload, or nil.
func FindTokenReload(ctx context.Context) TokenReload {
	reload, _ := ctx.Value(tokenReloadKey{}).(TokenReload)
	return reload
}
