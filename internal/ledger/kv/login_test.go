package kv

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// OT-13. The words are from the log of etcd 3.4.16. That it sends them as a plain error is inferred.
func TestAnEarlyEtcdsOldRevisionAsksForALogin(t *testing.T) {
	if !wantsLogin(status.Error(codes.Unknown, "auth: revision in header is old")) {
		t.Error("no login follows")
	}
}
