package host

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/chunk"
)

// A failure that cannot be encoded spoils the reply for a whole batch, and in a record it ends the host.
func TestCorruptionInAFileOfAnyNameCanBeReported(t *testing.T) {
	failure := failureOf(fmt.Errorf("caf\xe9.txt: %w", chunk.ErrCorrupt))
	if _, err := proto.Marshal(failure); err != nil || failure.Kind != api.Corrupt {
		t.Errorf("%v: %v", failure, err)
	}
}
