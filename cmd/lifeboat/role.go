package main

import (
	"context"

	"github.com/spf13/cobra"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/service/control"
)

func newRoleCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "role --data DIR NAME carer|reader|holder",
		Short: "Say what a phone may do",
		Long: "Say what a phone may do. A carer's phone reads and writes, and a reader's only reads.\n" +
			"A holder does neither: it keeps encrypted copies, from which a server can be rebuilt.",
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			var role roster.Role
			if err := role.UnmarshalText([]byte(args[1])); err != nil {
				return err
			}
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				return confirmAct(cmd, c, c.ChangeRole(ctx, args[0], role), "The role of %s is now %s.", args[0], role)
			})
		},
	}
	serverDataFlag(cmd, &dir)
	return cmd
}
