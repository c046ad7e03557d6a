package main

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/service/control"
)

func newMirrorAddressCommand() *cobra.Command {
	var dir string
	var none bool
	cmd := &cobra.Command{
		Use:   "mirror --data DIR [ADDRESS...]",
		Short: "Show or set the addresses at which the site calls its mirrors, such as https://hq.example.org:7443",
		RunE: func(cmd *cobra.Command, args []string) error {
			done := "The site now calls " + strings.Join(args, " and ") + ". `lifeboat status` says whether it gets through."
			switch {
			case none && len(args) > 0:
				return errors.New("give either addresses or --none")
			case none:
				done = "The site now calls no mirror."
			case len(args) == 0:
				return showSetting(cmd, dir, roster.SettingMirrors, "The site calls no mirror.")
			}
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				return confirmAct(cmd, c, c.SetMirrorAddresses(ctx, args), "%s", done)
			})
		},
	}
	serverDataFlag(cmd, &dir)
	stoppedKitFlag(cmd)
	cmd.Flags().BoolVar(&none, "none", false, "stop calling")
	return cmd
}
