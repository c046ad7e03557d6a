// Package history prepares a drill's site. It plays days of writes in seconds, through the product's own server and
// phones on their real stores, with a clock that skips and links that are in memory.
package history

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/handset"
	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/harness/drill/scenario"
)

// siteVersion changes with the layout of a site's folder, so that no build borrows a site that it cannot read.
const siteVersion = 9

// Address is the host and port of a site's nth server address. Only the emulated radio answers there.
func Address(n int) string { return fmt.Sprintf("127.77.%d.%d:7443", n/250, 1+n%250) }

// URL is Address as phones are given it.
func URL(n int) string { return "https://" + Address(n) }

// A Site is a folder with a kit, the first server's disk and each phone's, and the drill's record of their past.
type Site struct {
	Dir  string        `json:"-"`
	Book *logbook.Book `json:"-"`
	// Borrowed means that another build prepared it.
	Borrowed bool `json:"-"`

	Epoch     drilltime.Epoch `json:"epoch"`
	AirBytes  int64           `json:"air_bytes"`
	PeakBytes int64           `json:"phone_peak_bytes"`
	// Charts is what an app of each ward has.
	Charts map[string]handset.Charts `json:"charts"`
}

// Kit is the path of the site's kit.
func (s *Site) Kit() string { return filepath.Join(s.Dir, "kit") }

// ServerDir is the path of a server's folder.
func (s *Site) ServerDir(name string) string { return filepath.Join(s.Dir, "servers", name) }

// PhoneDir is the path of a phone's folder.
func (s *Site) PhoneDir(n int) string { return filepath.Join(s.Dir, "phones", strconv.Itoa(n)) }

// A Kept is the place of one prepared site in a folder of them. The site may be yet to be made.
type Kept struct {
	Dir      string
	borrowed bool
}

// Find is the place of the site that this build makes with some past. With anyBuild, the newest that another build
// made will do.
func Find(sites string, plan Plan, anyBuild bool) (Kept, error) {
	build, err := thisBuild()
	if err != nil {
		return Kept{}, fmt.Errorf("naming this build: %w", err)
	}
	own := filepath.Join(sites, plan.key()+"-"+build)
	if _, err := os.Stat(own); err != nil {
		if other := newest(sites, plan.key()); anyBuild && other != "" {
			return Kept{Dir: other, borrowed: true}, nil
		}
	}
	return Kept{Dir: own}, nil
}

// Reuse is Prepare by way of a kept site, which it makes first if need be. The two must be on one file system, since
// they share most of the phones' files.
func (k Kept) Reuse(ctx context.Context, dir string, plan Plan) (*Site, error) {
	kept := k.Dir
	if _, err := os.Stat(kept); err != nil {
		if err := keep(ctx, kept, plan); err != nil {
			return nil, err
		}
	}
	plan.Say("copying the prepared site in %s", kept)
	site, err := load(kept)
	if err != nil {
		return nil, fmt.Errorf("the prepared site in %s cannot be used; delete it: %w", kept, err)
	}
	from := *site
	site.Dir = dir
	site.Borrowed = k.borrowed
	return site, copySite(ctx, &from, site, plan)
}

// thisBuild names the running program by its bytes. What phones hold depends on the code that filled them.
var thisBuild = sync.OnceValues(func() (string, error) {
	path, err := os.Executable()
	if err != nil {
		return "", err
	}
	program, err := os.ReadFile(path)
	return fmt.Sprintf("%.6x", sha256.Sum256(program)), err
})

// newest is the path of the last site that any build kept with some past, or "" if there is none.
func newest(sites, key string) (path string) {
	var made time.Time
	entries, _ := os.ReadDir(sites) // a folder that cannot be read has none
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && strings.HasPrefix(entry.Name(), key+"-") && info.ModTime().After(made) {
			path = filepath.Join(sites, entry.Name())
			made = info.ModTime()
		}
	}
	return path
}

// key names all that a site's past depends on, the build aside.
func (p Plan) key() string {
	s := p.Scenario
	late := []int{}
	for n := range s.Phones.Count {
		if _, joins := s.JoinsAt(n); joins {
			late = append(late, n)
		}
	}
	past := []any{
		siteVersion, p.Until, p.Input, late, s.Seed, s.Events, s.HistoryHours, s.PlayedHours, s.WritesPerS, s.Phones.Count, s.Phones.Wards,
		s.Phones.Powered, s.Retention, s.Custody, s.Sync, s.Shifts, s.LocalHourAtZero, s.Server.PageSize, s.Photos,
	}
	for _, step := range p.Steps {
		past = append(past, step)
	}
	text, _ := json.Marshal(past) // plain data, so it cannot fail
	return fmt.Sprintf("site-%.8x", sha256.Sum256(text))
}

// keep makes a site under another name, so that one that was interrupted is never taken for whole.
func keep(ctx context.Context, dir string, plan Plan) error {
	if err := os.MkdirAll(filepath.Dir(dir), 0o700); err != nil {
		return err
	}
	partial, err := os.MkdirTemp(filepath.Dir(dir), "partial-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(partial)
	site, err := Prepare(ctx, partial, plan)
	if err != nil {
		return err
	}
	if err := site.save(); err != nil {
		return err
	}
	if err := os.Rename(partial, dir); !errors.Is(err, os.ErrExist) { // another drill may have got there first
		return err
	}
	return nil
}

func (s *Site) save() error {
	f, err := os.Create(filepath.Join(s.Dir, "record"))
	if err != nil {
		return err
	}
	w := bufio.NewWriter(f)
	return errors.Join(json.NewEncoder(w).Encode(s), s.Book.Save(w), w.Flush(), f.Close())
}

func load(dir string) (*Site, error) {
	f, err := os.Open(filepath.Join(dir, "record"))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	r := bufio.NewReader(f)
	s := &Site{Dir: dir}
	head, err := r.ReadBytes('\n')
	if err := errors.Join(err, json.Unmarshal(head, s)); err != nil {
		return nil, err
	}
	s.Book, err = logbook.Load(r)
	return s, err
}

func copySite(ctx context.Context, from, to *Site, plan Plan) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	copyDir := func(src, dst string) {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return os.CopyFS(dst, os.DirFS(src))
		})
	}
	copyDir(from.ServerDir(scenario.FirstServer), to.ServerDir(scenario.FirstServer))
	if images := filepath.Join(from.Dir, imagesDir); slices.ContainsFunc(plan.Steps, isBackup) {
		copyDir(images, filepath.Join(to.Dir, imagesDir))
	}
	s := plan.Scenario
	for n := range s.Phones.Count {
		if s.StayOf(n, plan.Until).Has(plan.Until) {
			group.Go(func() error { return handset.Share(to.PhoneDir(n), from.PhoneDir(n)) })
		}
	}
	kit, err := os.ReadFile(from.Kit())
	return errors.Join(group.Wait(), err, os.WriteFile(to.Kit(), kit, 0o600))
}
