package main

import (
	"context"

	"github.com/spf13/cobra"

	"lifeboat/internal/service/control"
)

func newWardCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "ward --data DIR NAME WARD",
		Short: "Have a phone serve another ward",
		Long:  `Have a phone serve another ward or, with "", every ward. No patient moves.`,
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				return confirmAct(cmd, c, c.ChangeWard(ctx, args[0], args[1]), "Changed the ward of %s.", args[0])
			})
		},
	}
	serverDataFlag(cmd, &dir)
	return cmd
}
