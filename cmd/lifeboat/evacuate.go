package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lifeboat/internal/service/control"
)

func newEvacuateCommand() *cobra.Command {
	var dir, out string
	var request control.EvacuationRequest
	cmd := &cobra.Command{
		Use:   "evacuate --data DIR --out FILE",
		Short: "Pack the referral of every patient in care into one encrypted file, and print its list and its code",
		Long: "Pack the referral of every patient in care into one zip file, and print its list and its code.\n" +
			"`lifeboat admit` takes in the whole pack, or any one file from it. This works on a mirror too.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return read(cmd, dir, func(ctx context.Context, c *control.Client) error {
				file, err := os.OpenFile(out, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
				if err != nil {
					return err
				}
				made, err := c.Evacuate(ctx, request, file)
				if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
					return errors.Join(err, os.Remove(out))
				}
				return printEvacuation(cmd.OutOrStdout(), made, out)
			})
		},
	}
	serverDataFlag(cmd, &dir)
	stoppedKitFlag(cmd)
	requiredFlag(cmd, &out, "out", "the `FILE` to write, which must not exist")
	flags := cmd.Flags()
	flags.StringVar(&request.Ward, "ward", "", "pack only this ward's patients")
	flags.StringVar(&request.To, "to", "", "where the patients are going")
	flags.StringVar(&request.Reason, "reason", "", "why they are going")
	flags.StringVar(&request.Contact, "contact", "", "who to ask about them, and how")
	flags.StringVar(&request.Sender, "sender", "", "your name")
	return cmd
}

// printEvacuation quotes what phones wrote, so that it cannot pass for the terminal's own controls.
func printEvacuation(w io.Writer, made control.Evacuation, path string) error {
	t := newTable(w)
	t.row("FILE\tWRISTBAND\tNAME\tWARD\tBED\tALLERGIES RECORDED")
	left := 0
	for _, p := range made.Patients {
		if p.Problem != "" {
			left++
		}
	}
	for _, p := range slices.Concat(made.Patients, made.LeftOut) {
		t.row("%s\t%q\t%q\t%q\t%q\t%q\t%s", cmp.Or(p.File, "-"), p.Key, p.Name, p.Ward, p.Bed, strings.Join(p.Allergies, ", "), noteOn(p))
	}
	if len(made.LeftOut) > 0 {
		t.row("Others who may be in care, and are not in this pack: %d. Look for them, and use `lifeboat refer` or paper.", len(made.LeftOut))
	}
	if made.Warning != "" {
		t.row("%s", made.Warning)
	}
	t.row("Wrote %s. Patients packed: %d.\nSend the file. Give its code by another way, such as by radio:\n%s", path, len(made.Patients)-left, made.Code)
	if err := t.Flush(); err != nil || left == 0 {
		return err
	}
	return fmt.Errorf("patients who are not in the pack: %d; send their records on paper", left)
}

func noteOn(p control.Evacuee) string {
	if p.Problem != "" {
		return "NOT PACKED: " + p.Problem
	}
	var notes []string
	if p.MayHaveLeft {
		notes = append(notes, "discharged, and may be back")
	}
	if !p.Complete {
		notes = append(notes, "may be incomplete")
	}
	return strings.Join(notes, "; ")
}
