//go:build known

package kv

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forkyard/forkyard/internal/knownbug"
)

// The words are from the log of etcd 3.4.16. That it sends them as a plain error is inferred.
func TestAnEarlyEtcdsOldRevisionAsksForALogin(t *testing.T) {
	if knownbug.Shows(t, "OT-13", `no login follows`) {
		return
	}
	if !wantsLogin(status.Error(codes.Unknown, "auth: revision in header is old")) {
		t.Error("no login follows")
	}
}
