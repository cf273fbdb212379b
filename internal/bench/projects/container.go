package projects

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"syscall"
)

// mountSystem gives the root file system in the current directory what programs expect of one.
const mountSystem = `mount -t proc proc proc
mount -t sysfs -o ro sysfs sys
mount -t tmpfs -o mode=755 dev dev
cp -a /dev/{null,zero,full,random,urandom,tty,fd,stdin,stdout,stderr} dev
mkdir -m 1777 dev/shm
`

// isolated runs a script as the first process of new namespaces, so that its mounts and its children end with it.
func isolated(ctx context.Context, namespaces uintptr, script string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "bash", append([]string{"-ec", "mount --make-rprivate /\n" + script, "bash"}, args...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNS | syscall.CLONE_NEWPID | syscall.CLONE_NEWIPC | namespaces}
	return cmd
}

// A container is an overlay of the image in its own namespaces. It has no cgroup and no seccomp filter, so no real one is faster.
type container struct {
	dir  string
	env  []string
	init *exec.Cmd
	// life is init's input. It ends when that does.
	life io.Closer
}

func startContainer(ctx context.Context, root *rootFS) (*container, error) {
	dir, err := os.MkdirTemp("", "forkyard-container")
	if err != nil {
		return nil, err
	}
	c := &container{dir: dir, env: root.env()}
	c.init = isolated(ctx, syscall.CLONE_NEWNET, `mkdir upper work root
		mount -t overlay overlay -o "lowerdir=$1,upperdir=upper,workdir=work" root
		cd root
		`+mountSystem+`exec chroot . bash -ec '/usr/sbin/ip link set lo up; echo; read -r || true'`, root.dir)
	var stderr bytes.Buffer
	c.init.Dir, c.init.Stderr = dir, &stderr
	ready, outErr := c.init.StdoutPipe()
	c.life, err = c.init.StdinPipe()
	if err = errors.Join(outErr, err); err == nil {
		err = c.init.Start()
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(dir))
	}
	if _, err := bufio.NewReader(ready).ReadByte(); err != nil {
		return nil, fmt.Errorf("starting a container: %w: %s", errors.Join(err, c.close()), &stderr)
	}
	return c, nil
}

func (c *container) run(ctx context.Context, script string) (string, error) {
	cmd := exec.CommandContext(ctx, "nsenter", "--target", strconv.Itoa(c.init.Process.Pid), "--mount", "--pid", "--ipc", "--net", "--root", "--wd", "bash", "-c", script)
	var stderr bytes.Buffer
	cmd.Env, cmd.Stderr = c.env, &stderr
	stdout, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("in a container: %w: %s%s", err, stdout, &stderr)
	}
	return string(stdout) + stderr.String(), nil
}

func (c *container) close() error {
	return errors.Join(c.life.Close(), c.init.Wait(), os.RemoveAll(c.dir))
}
