package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/service/verify"
)

type verifyOptions struct {
	dir, archive, checkpoint string
	asJSON                   bool
}

func newVerifyCommand() *cobra.Command {
	var options verifyOptions
	cmd := &cobra.Command{
		Use:   "verify (--data DIR | --archive FILE) [--checkpoint FILE]",
		Short: "Recheck every seal and chain on a disk, or hold a disk or an archive against a checkpoint",
		Long: "Recheck every record, signature, seal and chain in a server's or a phone's folder, and fail on any damage.\n" +
			"It changes nothing, and works while the server or phone is running.\n" +
			"With --checkpoint it also fails unless the folder, or the archive, holds exactly what that covers, whatever came later.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			switch {
			case options.archive != "" && options.checkpoint == "":
				return errors.New("an archive is checked against a checkpoint; add --checkpoint FILE")
			case options.archive != "":
				return options.verifyArchive(cmd)
			case options.dir == "":
				return errors.New("name a folder with --data DIR, or an archive with --archive FILE")
			}
			return options.verifyFolder(cmd)
		},
	}
	cmd.Flags().Var((*nonEmpty)(&options.dir), "data", "the server's or phone's folder, `DIR`")
	cmd.Flags().Var((*nonEmpty)(&options.archive), "archive", "a `FILE` from lifeboat export --format archive")
	cmd.Flags().Var((*nonEmpty)(&options.checkpoint), "checkpoint", "a `FILE` from lifeboat checkpoint")
	cmd.Flags().BoolVar(&options.asJSON, "json", false, "print the report as JSON")
	stoppedKitFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("data", "archive")
	return cmd
}

func (o verifyOptions) verifyFolder(cmd *cobra.Command) error {
	var match *verify.Match
	if o.checkpoint != "" {
		found, err := o.against(o.dir, func(dir string, c checkpoint.Checkpoint) (verify.Match, error) {
			return verify.FolderAgainst(dir, keySource(cmd, dir), c)
		})
		if err != nil {
			return err
		}
		match = &found
	}
	report, err := verify.Folder(o.dir, keySource(cmd, o.dir))
	if err != nil {
		return err
	}
	report.Checkpoint = match
	if o.asJSON {
		err = printJSON(cmd.OutOrStdout(), report)
	} else {
		printReport(cmd, report)
		printMatch(cmd, match)
	}
	return errors.Join(err, mismatch(o.dir, match), verdict(o.dir, report, "restart its server or phone, which fetches again whatever others hold"))
}

func (o verifyOptions) verifyArchive(cmd *cobra.Command) error {
	match, err := o.against(o.archive, func(path string, c checkpoint.Checkpoint) (verify.Match, error) {
		match, err := verify.ArchiveAgainst(path, c)
		if match.Matches {
			fmt.Fprintf(cmd.ErrOrStderr(), "Server %x signed that checkpoint. These files cannot show whether it has been revoked; ask the site.\n", c.Server.Key[:4])
		}
		return match, err
	})
	if err != nil {
		return err
	}
	if o.asJSON {
		err = printJSON(cmd.OutOrStdout(), map[string]verify.Match{"checkpoint": match})
	} else {
		printMatch(cmd, &match)
	}
	return errors.Join(err, mismatch(o.archive, &match))
}

func (o verifyOptions) against(path string, check func(string, checkpoint.Checkpoint) (verify.Match, error)) (verify.Match, error) {
	c, err := verify.ReadCheckpoint(o.checkpoint)
	if err != nil {
		return verify.Match{}, err
	}
	return check(path, c)
}

func printMatch(cmd *cobra.Command, match *verify.Match) {
	if match == nil {
		return
	}
	for _, fault := range match.Faults {
		fmt.Fprintln(cmd.OutOrStdout(), "differs:", escaped(fault))
	}
	if match.Matches {
		fmt.Fprintf(cmd.OutOrStdout(), "it matches checkpoint %s: all %d events are as they were signed for, and %d entries came later\n", match.Code, match.Events, match.Later)
	}
	if match.MissingPictures > 0 {
		fmt.Fprintf(cmd.OutOrStdout(), "of those events, %d are pictures that are missing, and have only their records\n", match.MissingPictures)
	}
}

func mismatch(path string, match *verify.Match) error {
	if match == nil || match.Matches {
		return nil
	}
	return fmt.Errorf("%s does not match checkpoint %s: %s", path, match.Code, match.Faults[0])
}

func printReport(cmd *cobra.Command, report verify.Report) {
	for _, line := range report.Damage {
		fmt.Fprintln(cmd.OutOrStdout(), "damaged:", escaped(line))
	}
	if report.Locked {
		fmt.Fprintln(cmd.OutOrStdout(), "only the records' checksums were checked: the folder is encrypted, so its seals need --kit FILE or a running server")
		return
	}
	fmt.Fprintf(cmd.OutOrStdout(), "%d entries in %d sealed runs are sound\n", report.Entries, report.Runs)
	if report.Shares > 0 {
		fmt.Fprintf(cmd.OutOrStdout(), "%d shares of older pages are as a server signed them\n", report.Shares)
	}
}

func verdict(dir string, report verify.Report, remedy string) error {
	if len(report.Damage) == 0 {
		return nil
	}
	return fmt.Errorf("%s is damaged (%s); %s", dir, report.Damage[0], remedy)
}
