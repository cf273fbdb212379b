package snapshot

import "context"

type progressKey struct{}

// WithProgress returns a context under which editors call note for each piece that they take, changed or not.
func WithProgress(ctx context.Context, note func()) context.Context {
	return context.WithValue(ctx, progressKey{}, note)
}

// NoteProgress is for the other steps in making a snapshot that take longer the larger it is.
func NoteProgress(ctx context.Context) {
	if note, ok := ctx.Value(progressKey{}).(func()); ok {
		note()
	}
}
