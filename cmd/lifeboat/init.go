package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
)

const initAdvice = `Made the site %q in %s.

Its kit is all that a replacement server needs, and nothing can stand in for it. Keep both copies,
apart from each other and off this machine:

  %s	move this to a USB stick
  %s	print this, then delete the file

Whoever has the kit can read every record. Next: lifeboat serve --data %[2]s --listen :7443
`

func newInitCommand() *cobra.Command {
	var dir, kitPath, name string
	var hosts []string
	var practice bool
	var network networkFlags
	cmd := &cobra.Command{
		Use:   "init --data DIR --kit FILE --name SITE",
		Short: "Make a new site and its kit",
		Long:  "Make a new site and its kit, with a second copy of the kit for printing. Nothing is overwritten.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if practice {
				name = kit.PracticeName(name)
			}
			k, err := kit.New(name, hosts, time.Now(), rand.Reader)
			if err != nil {
				return err
			}
			if err := network.noteOn(k); err != nil {
				return err
			}
			if err := foundSite(dir, kitPath, k); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), initAdvice, k.Name, dir, kitPath, kit.PrintablePath(kitPath))
			if within(dir, kitPath) {
				tell(cmd, "warning: the kit is inside the server's folder, and would be lost with it")
			}
			return nil
		},
	}
	serverDataFlag(cmd, &dir)
	requiredFlag(cmd, &kitPath, "kit", "the `FILE` to write the kit to")
	requiredFlag(cmd, &name, "name", "the name of the `SITE`")
	cmd.Flags().StringArrayVar(&hosts, "host", nil, "a public `NAME` or address that browsers will use; private ones need no mention")
	cmd.Flags().BoolVar(&practice, "practice", false, "make a site for training, which says so on every screen; it can never be made a real one")
	network.addTo(cmd)
	return cmd
}

// foundSite saves the kit before the folder, so that no site is ever without one.
func foundSite(dir, kitPath string, k *kit.Kit) error {
	if err := folder.CheckUnused(dir); err != nil {
		return err
	}
	if err := k.Save(kitPath); err != nil {
		return err
	}
	if err := folder.Init(dir, k); err != nil {
		return errors.Join(err, os.Remove(kitPath), os.Remove(kit.PrintablePath(kitPath)))
	}
	return nil
}

func within(dir, path string) bool {
	dir, errDir := filepath.Abs(dir)
	path, errPath := filepath.Abs(path)
	relative, err := filepath.Rel(dir, path)
	return errors.Join(errDir, errPath, err) == nil && filepath.IsLocal(relative)
}
