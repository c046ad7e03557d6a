package main

import (
	"context"

	"github.com/spf13/cobra"

	"lifeboat/internal/service/control"
)

func newHealthCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "health --data DIR",
		Short: "Print the site's state for headquarters, with nothing of any patient or carer",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return read(cmd, dir, func(ctx context.Context, c *control.Client) error {
				status, err := c.Status(ctx)
				if err != nil {
					return err
				}
				exposure, _ := c.Exposure(ctx) // a spare has none, and its state says so
				return printJSON(cmd.OutOrStdout(), control.HealthOf(status, exposure, versionText()))
			})
		},
	}
	serverDataFlag(cmd, &dir)
	stoppedKitFlag(cmd)
	return cmd
}
