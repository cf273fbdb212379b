package blob

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/forkyard/forkyard/internal/bubble"
)

// OU-8
func TestAStoreThatAnswersEverythingLateIsHeard(t *testing.T) {
	for _, delay := range []time.Duration{65 * time.Second, CallTimeout - time.Second} {
		bubble.Test(t, func(t *testing.T) {
			transport, err := newTransport(false)
			if err != nil {
				t.Fatal(err)
			}
			transport.Proxy = nil
			transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
				ours, theirs := net.Pipe()
				go func() {
					defer theirs.Close()
					http.ReadRequest(bufio.NewReader(theirs))
					time.Sleep(delay)
					io.WriteString(theirs, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n")
				}()
				return ours, nil
			}
			client, err := minio.NewCore("store.invalid", &minio.Options{Region: "here", Transport: transport, MaxRetries: 1})
			if err != nil {
				t.Fatal(err)
			}
			_, err = call(t.Context(), &endpoints{all: []*endpoint{{client: client}}}, newReadPace(), 1, func(ctx context.Context, c *minio.Core) (bool, error) {
				return c.BucketExists(ctx, "bucket")
			})
			if err != nil {
				t.Errorf("with answers after %v: %v", delay, err)
			}
			time.Sleep(2 * delay) // for the tries that were given up
		})
	}
}
