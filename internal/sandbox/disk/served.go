package disk

import (
	"errors"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/disk/images"
)

// An imageServer starts the process of package images when a pool first needs it, and again if it has ended.
type imageServer struct {
	mu     sync.Mutex
	client *images.Client
}

// serveImage returns a file with the contents of an image, which can share blocks.
func (p *Pool) serveImage(image *os.File) (*os.File, *images.Image, error) {
	client, err := p.imageClient()
	if err != nil {
		return nil, nil, err
	}
	return client.Serve(image)
}

func (p *Pool) imageClient() (*images.Client, error) {
	s := &p.images
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.client != nil && !s.client.Gone() {
		return s.client, nil
	}
	if s.client != nil {
		slog.Error("disk: the image server has ended, and the disks that it served are lost")
		s.closeLocked()
	}
	config := images.Config{Dir: p.config.Dir, Mount: mountDetached, Start: startChild}
	if p.mounts.dir != "" {
		config.Mounts = []string{p.mounts.dir}
	}
	client, err := images.Start(config)
	if err != nil {
		return nil, err
	}
	if err = p.config.Files.AddProxy(client.PID()); err == nil && p.config.PlaceImageServer != nil {
		err = p.config.PlaceImageServer(client.PID())
	}
	if err != nil {
		return nil, errors.Join(err, client.Close())
	}
	s.client = client
	if avoid := p.config.AvoidWriteBack; avoid != nil {
		go p.avoidWhileCrowded(client, avoid)
	}
	return client, nil
}

// avoidWhileCrowded returns when the server has ended, or its client is closed.
func (p *Pool) avoidWhileCrowded(server *images.Client, avoid func() (undo func() error)) {
	for server.AwaitCrowded(true) == nil {
		undo := avoid()
		p.dirty.turn(true)
		for {
			gone := server.AwaitCrowded(false) != nil
			if undo() == nil || gone {
				break
			}
			time.Sleep(time.Second)
		}
		p.dirty.turn(false)
	}
}

// Knock returns once the image server has answered the kernel, if there is one. It first passes its process to asking.
func (p *Pool) Knock(asking func(server int)) {
	p.images.mu.Lock()
	client := p.images.client
	p.images.mu.Unlock()
	if client != nil {
		asking(client.PID())
		client.Knock()
	}
}

func (s *imageServer) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closeLocked()
}

func (s *imageServer) closeLocked() {
	if s.client != nil {
		_ = s.client.Close() // nothing is buffered in it
		s.client = nil
	}
}

// isOrphaned reports whether u's image had a server that has ended.
func (u *upper) isOrphaned() bool { return u.served != nil && u.served.Gone() }
