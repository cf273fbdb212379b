package bugs

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/test/clustertest"
)

func TestStatusSaysThatTheCapacityIsSpent(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB", "--capacity", "200MiB")
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		problems := must(c.Status(t.Context(), true))(t).Problems
		if strings.Contains(strings.Join(problems, ""), "capacity") {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the problems are %q", problems)
		}
	}
}

func TestAnImportThatDoesNotFitIsRefused(t *testing.T) {
	const size = 400 << 20
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB", "--capacity", "500MiB")
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	// The base image counts twice until the store has been measured after the host's report of it.
	for must(c.Status(ctx, true))(t).ReservedBytes != 128<<20 {
		time.Sleep(200 * time.Millisecond)
	}
	importOf := func(size int64) error {
		var header bytes.Buffer
		if err := tar.NewWriter(&header).WriteHeader(&tar.Header{Name: "data", Size: size}); err != nil {
			return err
		}
		_, err := c.ImportImage(ctx, "more", nil, io.MultiReader(&header, io.LimitReader(rand.Reader, size), bytes.NewReader(make([]byte, 1024))))
		return err
	}
	if err := importOf(size); api.KindOf(err) != api.Refused {
		t.Fatalf("with more than there is room for: %v", err)
	}
	err := importOf(1 << 20)
	for ; api.KindOf(err) == api.Refused; err = importOf(1 << 20) { // until the host has given back its reservation
		time.Sleep(200 * time.Millisecond)
	}
	if err != nil {
		t.Errorf("with little: %v", err)
	}
}
