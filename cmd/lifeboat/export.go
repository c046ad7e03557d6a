package main

import (
	"context"

	"github.com/spf13/cobra"

	"lifeboat/internal/service/control"
)

func newExportCommand() *cobra.Command {
	var dir string
	var options control.ExportOptions
	cmd := &cobra.Command{
		Use:   "export --data DIR",
		Short: "Print the history in order",
		Long:  "Print the history in order, one line an event. Its standing goes to standard error.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			export := func(ctx context.Context, c *control.Client) error {
				standing, err := c.Export(ctx, cmd.OutOrStdout(), options)
				if err == nil {
					tell(cmd, "standing: %s", standing)
				}
				return err
			}
			if options.Reason != "" { // only a running server can log it
				return change(cmd, dir, export)
			}
			return read(cmd, dir, func(ctx context.Context, c *control.Client) error {
				if role, err := c.Role(ctx); err == nil && role.Spare && options.Partial {
					logExportOfDisk(ctx, cmd, c, options.Format)
					return readFolder(cmd, dir, "This server is a spare. This is what its disk holds; "+role.Following+" may have more.", export)
				}
				return export(ctx, c)
			})
		},
	}
	serverDataFlag(cmd, &dir)
	stoppedKitFlag(cmd)
	cmd.Flags().BoolVar(&options.Partial, "partial", false, "export what there is, even while rebuilding or with gaps")
	cmd.Flags().StringVar(&options.Format, "format", "jsonl", "jsonl, csv, csv-zip (with each picture as a file), patients (one row each), archive (to check against a checkpoint), fhir for FHIR R4 NDJSON, or fhir-zip for a file of each type")
	cmd.Flags().StringVar(&options.Reason, "reason", "", "open the restricted notes too, and log this `TEXT` as the reason; without it they stay encrypted")
	return cmd
}

// logExportOfDisk does not stop the export if it fails: a spare's disk may be the last copy, and whoever can read it needs no server.
func logExportOfDisk(ctx context.Context, cmd *cobra.Command, c *control.Client, format string) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	if err := c.LogExportOfDisk(ctx, format); err != nil {
		tell(cmd, "This export may not be in the access log: %v", err)
	}
}
