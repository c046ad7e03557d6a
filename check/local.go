//go:build unix

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"

	"lifeboat/check/client"
	"lifeboat/check/story"
)

func init() {
	commands["local"] = command{"run a site through every fault on this machine, and judge it", localCommand}
}

func localCommand(flags *flag.FlagSet) action {
	binary := flags.String("lifeboat", "", "the `binary` to check (default: build this checkout's)")
	earlier := flags.String("earlier", "", "begin the site on this `binary` of an earlier release, and upgrade it")
	only := flags.String("only", "", "play only the acts whose names match this `regexp`")
	skip := flags.String("skip", "^$", "leave out the acts whose names match this `regexp`")
	seed := seedFlag(flags)
	return func(ctx context.Context) error {
		wanted, errOnly := regexp.Compile(*only)
		unwanted, errSkip := regexp.Compile(*skip)
		if err := errors.Join(errOnly, errSkip); err != nil {
			return err
		}
		acts := slices.DeleteFunc(story.Full(*seed), func(act story.Act) bool {
			return !wanted.MatchString(act.Name) || unwanted.MatchString(act.Name)
		})
		dir, err := os.MkdirTemp("", "lifeboat-check-")
		if err != nil {
			return err
		}
		lifeboat := client.Lifeboat(*binary)
		if lifeboat == "" {
			lifeboat, err = build(dir)
			if err != nil {
				return err
			}
		}
		t := story.Story{Lifeboat: lifeboat, Earlier: client.Lifeboat(*earlier), Dir: dir, Seed: *seed, Acts: acts, Progress: os.Stderr}
		if err := errors.Join(t.Play(ctx), pronounce(os.Stdout, t.Record())); err != nil {
			return fmt.Errorf("%w\nThe site and its log are kept in %s", err, dir)
		}
		return os.RemoveAll(dir)
	}
}

// build compiles the product into dir.
func build(dir string) (client.Lifeboat, error) {
	path := filepath.Join(dir, "lifeboat")
	if out, err := exec.Command("go", "build", "-o", path, "lifeboat/cmd/lifeboat").CombinedOutput(); err != nil {
		return "", fmt.Errorf("building lifeboat: %w: %s", err, out)
	}
	return client.Lifeboat(path), nil
}
