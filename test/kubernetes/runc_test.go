package kubernetes

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/dustin/go-humanize"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/validate"
	"golang.org/x/sys/unix"
	"sigs.k8s.io/yaml"
)

// unpack checks an OCI archive, and leaves its files in the directory rootfs.
func unpack(t *testing.T, archive string) (entrypoint, env []string) {
	run(t, "tar", "xf", archive, "--one-top-level=layout")
	index, err := layout.ImageIndexFromPath("layout")
	check(t, err)
	check(t, validate.Index(index))
	listed, err := index.IndexManifest()
	check(t, err)
	image, err := index.Image(listed.Manifests[0].Digest)
	check(t, err)
	manifest, err := image.Manifest()
	check(t, err)
	check(t, os.Mkdir("rootfs", 0o755))
	for _, layer := range manifest.Layers {
		run(t, "tar", "xzf", "layout/blobs/sha256/"+layer.Digest.Hex, "-C", "rootfs")
	}
	file, err := image.ConfigFile()
	check(t, err)
	return file.Config.Entrypoint, file.Config.Env
}

// A pod has those parts of a pod's specification that decide how its one container runs.
type pod struct {
	Volumes []struct {
		Name   string
		Secret struct{ SecretName string }
	}
	Containers [1]struct {
		Name string
		Args []string
		Env  []struct {
			Name      string
			ValueFrom struct {
				FieldRef     struct{ FieldPath string }
				SecretKeyRef struct{ Name, Key string }
			}
		}
		Ports []struct {
			Name          string
			ContainerPort int
		}
		VolumeMounts    []struct{ Name, MountPath string }
		Resources       struct{ Limits struct{ Memory string } }
		SecurityContext struct {
			Privileged, ReadOnlyRootFilesystem bool
			RunAsUser, RunAsGroup              int
		}
	}
}

// podsOf returns pods by the kind of their owner.
func podsOf(t *testing.T, manifests string) map[string]pod {
	pods := map[string]pod{}
	for text := range strings.SplitSeq(manifests, "\n---\n") {
		var owner struct {
			Kind string
			Spec struct{ Template struct{ Spec pod } }
		}
		check(t, yaml.Unmarshal([]byte(text), &owner))
		pods[owner.Kind] = owner.Spec.Template.Spec
	}
	return pods
}

type object = map[string]any

// start runs the pod under runc, and returns once it is healthy. Like a kubelet, stop sends SIGTERM and waits.
func (p pod) start(t *testing.T, entrypoint, env []string) (stop func() error) {
	c, bundle := p.Containers[0], t.TempDir()
	here, err := os.Getwd()
	check(t, err)
	resources := object{"pids": object{"limit": 4096}, "devices": []object{{"allow": c.SecurityContext.Privileged, "access": "rwm"}}}
	if limit, err := humanize.ParseBytes(c.Resources.Limits.Memory); err == nil {
		resources["memory"] = object{"limit": limit}
	}
	config, err := json.Marshal(object{
		"ociVersion": "1.0.2",
		"root":       object{"path": filepath.Join(here, "rootfs"), "readonly": c.SecurityContext.ReadOnlyRootFilesystem},
		"process":    p.process(t, entrypoint, env),
		"mounts":     p.mounts(t, here),
		"linux":      object{"namespaces": []object{{"type": "pid"}, {"type": "mount"}, {"type": "ipc"}}, "resources": resources, "devices": p.devices(t)},
	})
	check(t, err)
	check(t, os.WriteFile(filepath.Join(bundle, "config.json"), config, 0o600))

	var log strings.Builder
	runc := exec.Command("runc", "--root", filepath.Join(bundle, "state"), "run", "--bundle", bundle, "forkyard-"+rand.Text())
	runc.Stderr = &log
	check(t, runc.Start())
	stop = sync.OnceValue(func() error {
		_ = runc.Process.Signal(syscall.SIGTERM) // it may have ended
		return runc.Wait()
	})
	t.Cleanup(func() {
		if err := stop(); t.Failed() {
			t.Logf("the %s ended with %v:\n%s", c.Name, err, &log)
		}
	})
	for _, port := range c.Ports {
		if port.Name == "monitor" {
			awaitOK(t, fmt.Sprintf("http://127.0.0.1:%d/healthz", port.ContainerPort))
		}
	}
	return stop
}

func (p pod) process(t *testing.T, entrypoint, env []string) object {
	c := p.Containers[0]
	args := slices.Concat(entrypoint, c.Args)
	for _, variable := range c.Env {
		value := map[string]string{"status.podIP": "127.0.0.1", "spec.nodeName": "node"}[variable.ValueFrom.FieldRef.FieldPath]
		if secret := variable.ValueFrom.SecretKeyRef; secret.Name != "" {
			data, err := os.ReadFile(filepath.Join(secret.Name, secret.Key))
			check(t, err)
			value = string(data)
		}
		env = append(slices.Clip(env), variable.Name+"="+value)
		for i := range args {
			args[i] = strings.ReplaceAll(args[i], "$("+variable.Name+")", value)
		}
	}
	var capabilities []string
	if c.SecurityContext.Privileged {
		for line := range strings.Lines(run(t, "env", "LC_ALL=C", "setpriv", "--dump")) {
			if all, ok := strings.CutPrefix(line, "Capability bounding set: "); ok {
				capabilities = strings.Fields("CAP_" + strings.ReplaceAll(strings.ToUpper(all), ",", " CAP_"))
			}
		}
	}
	return object{
		"args": args, "env": env, "cwd": "/", "user": object{"uid": c.SecurityContext.RunAsUser, "gid": c.SecurityContext.RunAsGroup},
		"capabilities": object{"bounding": capabilities, "effective": capabilities, "permitted": capabilities},
	}
}

// mounts gives each volume that is no Secret an empty directory, as on a new node.
func (p pod) mounts(t *testing.T, secrets string) []object {
	mounts := []object{
		{"destination": "/proc", "type": "proc", "source": "proc"},
		{"destination": "/dev", "type": "tmpfs", "source": "tmpfs"},
		{"destination": "/sys", "type": "sysfs", "source": "sysfs"},
		{"destination": "/sys/fs/cgroup", "type": "cgroup", "source": "cgroup"},
	}
	sources := map[string]string{}
	for _, volume := range p.Volumes {
		sources[volume.Name] = filepath.Join(secrets, volume.Secret.SecretName)
		if volume.Secret.SecretName == "" {
			sources[volume.Name] = t.TempDir()
		}
	}
	for _, mount := range p.Containers[0].VolumeMounts {
		mounts = append(mounts, object{"destination": mount.MountPath, "type": "bind", "source": sources[mount.Name], "options": []string{"bind"}})
		if mount.MountPath == "/run/lock" { // other tests' hosts share this machine's user ids
			mounts[len(mounts)-1]["source"] = mount.MountPath
		}
	}
	return mounts
}

func (p pod) devices(t *testing.T) (devices []object) {
	if !p.Containers[0].SecurityContext.Privileged {
		return nil
	}
	for _, path := range []string{"/dev/fuse", "/dev/loop-control", "/dev/userfaultfd", "/dev/kmsg"} {
		var stat unix.Stat_t
		check(t, unix.Stat(path, &stat))
		devices = append(devices, object{"path": path, "type": "c", "major": unix.Major(stat.Rdev), "minor": unix.Minor(stat.Rdev)})
	}
	return devices
}
