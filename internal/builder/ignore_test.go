package builder

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"
)

// GRD-4. Matching these takes minutes.
func TestALongIgnoreFileIsGivenUpWhenItsCallerLeaves(t *testing.T) {
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	patterns := strings.Repeat("**/*.x\n", 10000)
	errs := []error{w.WriteHeader(&tar.Header{Name: ignoreFile, Size: int64(len(patterns))})}
	_, err := w.Write([]byte(patterns))
	for i := range 50000 {
		errs = append(errs, w.WriteHeader(&tar.Header{Name: fmt.Sprint("file", i)}))
	}
	if err := errors.Join(append(errs, err, w.Close())...); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := ContextFromTar(ctx, &archive, ""); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v", err)
	}
}
