package main

import (
	"context"
	"os"

	"github.com/spf13/cobra"

	"lifeboat/internal/service/control"
	"lifeboat/internal/service/rescue"
)

func newNotesCommand() *cobra.Command {
	return group("notes", "Open restricted notes", newOpenNoteCommand(), newUnlockNotesCommand())
}

func newOpenNoteCommand() *cobra.Command {
	var dir string
	var request control.NoteRequest
	cmd := &cobra.Command{
		Use:   "open --data DIR --reason TEXT ID",
		Short: "Print one restricted note, and log the reason",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := request.ID.UnmarshalText([]byte(args[0])); err != nil {
				return err
			}
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				note, err := c.OpenNote(ctx, request)
				return confirm(cmd, err, "%s", verbatim(note.Body))
			})
		},
	}
	serverDataFlag(cmd, &dir)
	requiredFlag(cmd, &request.Reason, "reason", "the `TEXT` that says why it must be read")
	return cmd
}

func newUnlockNotesCommand() *cobra.Command {
	var kitPath string
	cmd := &cobra.Command{
		Use:   "unlock --kit FILE EXPORT > FILE",
		Short: "Copy an export or an archive with its restricted notes opened, when its site is gone",
		Long: "Copy a jsonl export or an archive, adding the text and the key of each restricted note, as `export --reason` does.\n" +
			"No server is involved, so nothing is logged.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			k, err := givenKit(cmd)
			if err != nil {
				return err
			}
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			opened, notes, err := rescue.UnlockNotes(cmd.OutOrStdout(), file, k.Dealer())
			if err == nil {
				tell(cmd, "That kit opened %d of %d restricted notes.", opened, notes)
			}
			return err
		},
	}
	requiredFlag(cmd, &kitPath, "kit", "the site's kit `FILE`")
	return cmd
}
