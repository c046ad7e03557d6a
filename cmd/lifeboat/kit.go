package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/internal/host/usbcopy"
	"lifeboat/internal/service/verify"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
)

func newKitCommand() *cobra.Command {
	return group("kit", "Test, print or change the site's kit", newKitCheckCommand(), newKitPrintCommand(), newKitChangeCommand())
}

func newKitCheckCommand() *cobra.Command {
	var path, dir, copyDir string
	cmd := &cobra.Command{
		Use:   "check --kit FILE [--data DIR] [--copy DIR]",
		Short: "Test that a kit could replace the server",
		Long: "Test a kit's file, its printable copy, or one typed in from paper. A mistake is named by its row.\n" +
			"With --data it must be that server's kit. With --copy it must open that copy, and every seal there is checked.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			k, err := kit.Load(path)
			if err != nil {
				return err
			}
			if dir != "" {
				if err := checkKitOf(cmd, dir, k); err != nil {
					return err
				}
			}
			replacement, err := k.NewIdentity(rand.Reader)
			if err != nil {
				return err
			}
			if copyDir != "" {
				if err := checkOpens(cmd, copyDir, k, replacement); err != nil {
					return err
				}
			}
			fmt.Fprintf(cmd.OutOrStdout(), "The kit is sound. It is for the site %q, code %s, %s.\n",
				k.Name, kit.Code(k.Site()), k.Origin())
			if copyDir == "" {
				return nil
			}
			for _, site := range usbcopy.Copies(copyDir, replacement, k.Root()) {
				err = errors.Join(err, checkCopy(cmd, copyDir, site))
			}
			return err
		},
	}
	requiredFlag(cmd, &path, "kit", "the kit's `FILE`")
	cmd.Flags().StringVar(&dir, "data", "", "a server's folder, `DIR`, that the kit must match")
	cmd.Flags().StringVar(&copyDir, "copy", "", "the `DIR` of an encrypted copy to check with the kit")
	return cmd
}

func checkKitOf(cmd *cobra.Command, dir string, k *kit.Kit) error {
	if err := folder.CheckKit(dir, k); err != nil {
		return err
	}
	if err := folder.NoteKitChecked(dir, time.Now()); err != nil {
		tell(cmd, "warning: the console will not show this check: %v", err)
	}
	return nil
}

// checkOpens fails unless the kit opens the newest copy in dir.
func checkOpens(cmd *cobra.Command, dir string, k *kit.Kit, replacement *kit.Identity) error {
	unopened, stale := usbcopy.Unopened(dir, replacement, k.Root())
	switch list := strings.Join(unopened, "; "); {
	case list == "":
	case stale:
		tell(cmd, "warning: older copies were not checked: %s", list)
	default:
		return fmt.Errorf("this kit does not open %s", list)
	}
	return nil
}

func checkCopy(cmd *cobra.Command, dir string, site usbcopy.Site) error {
	volume, err := usbcopy.Read(dir, site)
	if err != nil {
		return err
	}
	defer volume.Close()
	report := verify.Store(volume, site.Key)
	printReport(cmd, report)
	return verdict(dir, report, "plug it into the server, which fills it in again")
}

func newKitPrintCommand() *cobra.Command {
	var path string
	var network networkFlags
	cmd := &cobra.Command{
		Use:   "print --kit FILE",
		Short: "Write out the kit's printable page again",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			k, err := kit.Load(path)
			if err == nil {
				err = network.noteOn(k)
			}
			if err == nil {
				_, err = cmd.OutOrStdout().Write(k.Printable())
			}
			return err
		},
	}
	network.addTo(cmd)
	requiredFlag(cmd, &path, "kit", "the kit's `FILE`")
	return cmd
}
