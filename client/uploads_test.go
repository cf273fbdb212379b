package client

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
)

// takesAll accepts every upload, and lists the entries of archives.
type takesAll struct {
	apiconnect.UnimplementedGuestHandler
	apiconnect.UnimplementedYardHandler
	entries chan string
}

func (takesAll) WriteFile(context.Context, *api.WriteFileRequest) (*api.GuestResponse, error) {
	return &api.GuestResponse{Generation: 1}, nil
}

func (takesAll) ImportImage(_ context.Context, in *connect.ClientStream[api.ImportImageRequest]) (*api.Image, error) {
	for in.Receive() {
	}
	return &api.Image{}, in.Err()
}

func (g takesAll) WriteArchive(_ context.Context, req *api.WriteArchiveRequest) (*api.GuestResponse, error) {
	for r := tar.NewReader(bytes.NewReader(req.Tar)); ; {
		h, err := r.Next()
		if err != nil {
			return &api.GuestResponse{Generation: 1}, nil
		}
		g.entries <- fmt.Sprintf("%s:%o", h.Name, h.Mode)
	}
}

func (g takesAll) serve(t *testing.T) *Client {
	mux := http.NewServeMux()
	mux.Handle(apiconnect.NewGuestHandler(g))
	mux.Handle(apiconnect.NewYardHandler(g))
	web := httptest.NewUnstartedServer(mux)
	web.Config.Protocols = new(http.Protocols)
	web.Config.Protocols.SetUnencryptedHTTP2(true)
	web.Start()
	t.Cleanup(web.Close)
	c, err := New(web.URL, "key")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestAReaderThatIsCutOffFailsItsUpload(t *testing.T) {
	c, cut := takesAll{}.serve(t), fmt.Errorf("the connection was cut: %w", io.EOF)
	half := func() io.Reader { return io.MultiReader(strings.NewReader("half"), iotest.ErrReader(cut)) }
	if err := c.Sandbox("a").Upload(t.Context(), "/file", half(), 0); !errors.Is(err, cut) {
		t.Errorf("an upload gave %v", err)
	}
	if _, err := c.Import(t.Context(), &api.ImportImageRequest{}, half()); !errors.Is(err, cut) {
		t.Errorf("an import gave %v", err)
	}
}

func TestTheLastEntryOfANameWins(t *testing.T) {
	guest := takesAll{entries: make(chan string, 100)}
	err := guest.serve(t).Sandbox("a").WriteArchive(t.Context(), Place{Path: "/"}, func(add AddFunc) (err error) {
		for _, h := range []tar.Header{
			{Name: "twice/", Typeflag: tar.TypeDir, Mode: 1}, {Name: "gone/", Typeflag: tar.TypeDir, Mode: 2},
			{Name: "gone/sub/", Typeflag: tar.TypeDir, Mode: 3}, {Name: "gone-not/", Typeflag: tar.TypeDir, Mode: 4},
			{Name: "./twice", Typeflag: tar.TypeDir, Mode: 5}, {Name: "gone", Typeflag: tar.TypeReg, Mode: 6},
		} {
			err = errors.Join(err, add(&h, nil))
		}
		return err
	})
	if close(guest.entries); err != nil {
		t.Fatal(err)
	}
	var got []string
	for entry := range guest.entries {
		got = append(got, entry)
	}
	if again := fmt.Sprint(got[6:]); again != "[./twice:5 gone-not/:4]" {
		t.Errorf("after the entries it sent %s", again)
	}
}
