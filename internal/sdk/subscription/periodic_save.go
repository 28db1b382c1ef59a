package subscription

import "context"

type periodicSaveKey struct{}

// WithPeriodicSave makes a checkpoint save with the returned context behave as the SDK's own periodic ones: it writes only the
// cursors that have moved, and leaves a failure to the next save. It is for `hivelane sub`, which chooses the cursors itself.
func WithPeriodicSave(ctx context.Context) context.Context {
	return context.WithValue(ctx, periodicSaveKey{}, true)
}

// IsPeriodicSave reports whether ctx derives from WithPeriodicSave.
func IsPeriodicSave(ctx context.Context) bool { return ctx.Value(periodicSaveKey{}) != nil }

type forwardSaveKey struct{}

// WithForwardSave makes a checkpoint save with the returned context keep the stored cursors that are further, as a periodic one does.
func WithForwardSave(ctx context.Context) context.Context {
	return context.WithValue(ctx, forwardSaveKey{}, true)
}

// IsForwardSave reports whether ctx derives from WithForwardSave or WithPeriodicSave.
func IsForwardSave(ctx context.Context) bool {
	return ctx.Value(forwardSaveKey{}) != nil || IsPeriodicSave(ctx)
}

type singleAttemptKey struct{}

// WithSingleAttempt makes a checkpoint save with the returned context write all cursors once, and leave the repetition
// after a transient failure to its caller.
func WithSingleAttempt(ctx context.Context) context.Context {
	return context.WithValue(ctx, singleAttemptKey{}, true)
}

// IsSingleAttempt reports whether ctx derives from WithSingleAttempt.
func IsSingleAttempt(ctx context.Context) bool { return ctx.Value(singleAttemptKey{}) != nil }
