package lazyfs

import (
	"context"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Knock asks the server a question through the kernel, as a program would, and blocks its thread until the answer.
func (c *Client) Knock() {
	_ = unix.Statfs(filepath.Join(c.dir, volumes[filesVolume].name), new(unix.Statfs_t)) // never cached; any answer will do
}

// ServerPID returns the server's process.
func (c *Client) ServerPID(ctx context.Context) (int, error) {
	pid := new(int)
	if err := c.call(ctx, "Control.PID", struct{}{}, pid); err != nil {
		return 0, err
	}
	return *pid, nil
}

func (c *controller) PID(_ struct{}, pid *int) error {
	*pid = os.Getpid()
	return nil
}
