// Package doctor says what a machine lacks to be a host, and what to do about it.
//
// Invariants:
//   - A feature is judged by trying it, never by the kernel's version: distributions take features back to older kernels.
//   - Nothing is left behind: no process, mount, cgroup or file.
package doctor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/forkyard/forkyard/internal/sandbox/jail"
)

// A Finding is one thing that a host needs, or does better with.
type Finding = jail.Finding

// Check names everything that a host needs and that is missing, as far as that can be told in milliseconds.
func Check() error { return missing(inspect()) }

// Diagnose reports on all that Check looks at, and on optional features. If nothing is missing, it goes on to run a
// cluster of one host in a new directory beneath dir, and to create, snapshot and fork a sandbox there. It then starts one with several containers.
func Diagnose(ctx context.Context, dir string) []Finding {
	findings := inspect()
	if missing(findings) != nil {
		return findings
	}
	findings = slices.Concat(findings, jail.Try(ctx), run(optionalProbes))
	if missing(findings) != nil {
		return findings
	}
	return append(findings, trySandboxes(ctx, dir)...)
}

// TrialParent returns the directory for Diagnose. If dir has yet to be made, that is its nearest ancestor, which is on the same disk.
func TrialParent(dir string) (string, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	for {
		probe, err := os.MkdirTemp(dir, trialPrefix)
		if err == nil {
			return dir, os.Remove(probe)
		}
		_, itself := os.Lstat(dir)
		if !errors.Is(itself, fs.ErrNotExist) {
			return "", err
		}
		dir = filepath.Dir(dir)
	}
}

func inspect() []Finding {
	findings := jail.Inspect()
	if missing(findings) != nil {
		return findings // without privileges, the other probes would blame the kernel
	}
	return append(findings, run(neededProbes)...)
}

func missing(findings []Finding) error {
	var errs []error
	for _, f := range findings {
		if f.Err != nil && !f.Optional {
			errs = append(errs, fmt.Errorf("%s: %w", f.Name, f.Err))
		}
	}
	return errors.Join(errs...)
}

// A probe tries one feature.
type probe struct {
	name     string
	try      func() error
	remedy   string
	optional bool
}

func run(probes []probe) (findings []Finding) {
	for _, p := range probes {
		f := Finding{Name: p.name, Optional: p.optional}
		if err := p.try(); err != nil {
			f.Err = fmt.Errorf("%w; %s", err, p.remedy)
		}
		findings = append(findings, f)
	}
	return findings
}
