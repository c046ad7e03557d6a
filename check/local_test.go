//go:build unix

package main

import (
	"os/exec"
	"strings"
	"testing"

	"lifeboat/check/story"
)

func TestAShortStoryKeepsEveryPromise(t *testing.T) { play(t, story.Short()) }

func TestEveryServerKeepsItsDoorsThroughChangesOfRole(t *testing.T) { play(t, story.Doors()) }

func play(t *testing.T, acts []story.Act) {
	t.Parallel()
	dir := t.TempDir()
	lifeboat, err := build(dir)
	if err != nil {
		t.Fatal(err)
	}
	short := story.Story{Lifeboat: lifeboat, Dir: dir, Seed: 1, Acts: acts, Progress: t.Output()}
	if err := short.Play(t.Context()); err != nil {
		t.Error(err)
	}
	if err := pronounce(t.Output(), short.Record()); err != nil {
		t.Error(err)
	}
}

func TestTheCheckerUsesOnlyTheStandardLibrary(t *testing.T) {
	out, err := exec.Command("go", "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", "./...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for path := range strings.FieldsSeq(string(out)) {
		if !strings.HasPrefix(path+"/", "lifeboat/check/") {
			t.Errorf("the checker depends on %s", path)
		}
	}
}
