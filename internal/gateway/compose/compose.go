// Package compose makes one sandbox of the services of a compose file. It is a client of the public API, and keeps nothing.
//
// Invariants:
//   - Whatever a file asks for is done, changes nothing that a program can see, or is refused by name before any work.
//   - Only the files and variables of a request are read, and never the gateway's own.
package compose

import (
	"fmt"

	"golang.org/x/sync/semaphore"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

// A Service serves the calls that api/compose.proto describes.
type Service struct {
	yard    *client.Client
	readers *semaphore.Weighted
}

// New returns one that calls yard, which should accept interrupted commands.
func New(yard *client.Client) *Service { return &Service{yard, semaphore.NewWeighted(maxReaders)} }

func invalid(format string, args ...any) error { return api.Errorf(api.Invalid, format, args...) }

func unsupported(format string, args ...any) error {
	return invalid("Forkyard does not support "+format, args...)
}

// ofService names the service that an error is about, and keeps its kind.
func ofService(name string, err error) error {
	if err == nil {
		return nil
	}
	failure := api.FailureOf(err)
	failure.Message, failure.Exit = fmt.Sprintf("the service %s: %s", name, failure.Message), nil
	return failure.Err()
}
