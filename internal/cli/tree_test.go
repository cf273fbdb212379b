package cli

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forkyard/forkyard/api"
)

// WEB-1
func TestATreeKeepsALineageWhoseMiddleIsDeleted(t *testing.T) {
	now := time.Now()
	_, byID := buildTree([]*api.Snapshot{
		{Id: "last", Parent: "middle", Sandbox: "box", Created: timestamppb.New(now)},
		{Id: "first", Sandbox: "box", Created: timestamppb.New(now.Add(-time.Minute))},
	}, nil)
	if below := byID["first"].Children; len(below) != 1 || below[0].Kind != "absent" || below[0].Children[0].ID != "last" {
		t.Errorf("beneath the first snapshot are %v", below)
	}
}
