package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
)

// oneFile answers every read with its contents.
type oneFile struct {
	apiconnect.UnimplementedGuestHandler
	contents []byte
}

func (f oneFile) ReadFile(_ context.Context, _ *api.ReadFileRequest, out *connect.ServerStream[api.ReadFileResponse]) error {
	for piece := range slices.Chunk(f.contents, 1<<20) {
		if err := out.Send(&api.ReadFileResponse{Generation: 1, Data: piece}); err != nil {
			return err
		}
	}
	return nil
}

func TestOnlyASmallReadIsSearchedForWhatAReplayIgnores(t *testing.T) {
	for size, searched := range map[int]bool{4 << 20: true, 4<<20 + 1: false} {
		contents := bytes.Repeat([]byte("a"), size)
		contents[0] = '1'
		_, handler := apiconnect.NewGuestHandler(oneFile{contents: contents})
		web := httptest.NewUnstartedServer(handler)
		web.Config.Protocols = new(http.Protocols)
		web.Config.Protocols.SetUnencryptedHTTP2(true)
		web.Start()
		t.Cleanup(web.Close)
		c, err := New(web.URL, "key", WithReplayIgnoring(regexp.MustCompile("1")))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(c.Close)
		box := c.Sandbox("a")
		if err := box.Download(t.Context(), "/file", io.Discard); err != nil {
			t.Fatal(err)
		}
		if searched {
			contents = contents[1:]
		}
		var want checksum
		want.add(contents)
		if got := box.history.reads[0].answer; got != want {
			t.Errorf("a read of %d bytes is remembered as %+v, and not %+v", size, got, want)
		}
	}
}
