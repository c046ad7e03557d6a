package history

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/drill/scenario"
)

const imagesDir = "images"

// ServerImage is the path of a server's backup.
func (s *Site) ServerImage(name string) string {
	return filepath.Join(s.Dir, imagesDir, "servers", name)
}

// PhoneImage is the path of one phone's backup.
func (s *Site) PhoneImage(name string, n int) string {
	return filepath.Join(s.Dir, imagesDir, "phones", name, strconv.Itoa(n))
}

// ReplaceDir makes dir a copy of another folder, or, given none, makes it not exist. A running server may replace a
// file of its file cache during the copy, which is then made again.
func ReplaceDir(dir, from string) (err error) {
	for range 10 {
		if err = os.RemoveAll(dir); err != nil || from == "" {
			break
		}
		if err = os.CopyFS(dir, os.DirFS(from)); !errors.Is(err, os.ErrNotExist) {
			break
		}
	}
	return err
}

func isBackup(step scenario.Step) bool { return !step.IsTurnover() }

// backUp carries out a backup that falls in the history.
func (p *past) backUp(ctx context.Context, step scenario.Step) (err error) {
	if err := os.MkdirAll(filepath.Join(p.site.Dir, imagesDir), 0o700); err != nil {
		return err
	}
	if step.Do == scenario.ServerBackup {
		held := p.server.Do(ctx, func(*server.Server) {
			st := p.server.Folder().Store
			st.SetNoSync(false)
			defer st.SetNoSync(true)
			err = errors.Join(st.Sync(), ReplaceDir(p.site.ServerImage(step.Image), p.server.Dir()))
		})
		return errors.Join(held, err)
	}
	for _, n := range step.Phones.List(len(p.phones)) {
		if p.phones[n] != nil {
			err = errors.Join(err, p.phones[n].CopyTo(p.site.PhoneImage(step.Image, n)))
		}
	}
	return err
}
