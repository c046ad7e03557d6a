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
		leftOut := func(act story.Act) bool { return !wanted.MatchString(act.Name) || unwanted.MatchString(act.Name) }
		stories := []story.Story{
			{Dir: "wards", Wards: story.Wards, Acts: slices.DeleteFunc(story.InWards(), leftOut)},
			{Dir: "raided", Wards: story.RaidedWards, Acts: slices.DeleteFunc(story.Raids(), leftOut)},
			{Dir: "pictured", Wards: story.RaidedWards, Acts: slices.DeleteFunc(story.Pictures(), leftOut)},
			{Dir: "main", Earlier: client.Lifeboat(*earlier), Acts: slices.DeleteFunc(story.Full(*seed), leftOut)},
		}
		stories = slices.DeleteFunc(stories, func(t story.Story) bool { return len(t.Acts) == 0 && t.Earlier == "" })
		if len(stories) == 0 {
			return errors.New("-only and -skip leave no act to play")
		}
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
		for _, t := range stories {
			fmt.Printf("\nThe site %q\n", t.Dir)
			t.Lifeboat, t.Dir, t.Seed, t.Progress = lifeboat, filepath.Join(dir, t.Dir), *seed, os.Stderr
			err = errors.Join(err, t.Play(ctx), pronounce(os.Stdout, t.Record()))
		}
		if err != nil {
			return fmt.Errorf("%w\nThe sites and their logs are kept in %s", err, dir)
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
