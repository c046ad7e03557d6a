package main

import (
	"context"
	"os"

	"github.com/skip2/go-qrcode"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"lifeboat/internal/control"
)

func newInviteCommand() *cobra.Command {
	var dir, name, ward string
	var override bool
	cmd := &cobra.Command{
		Use:   "invite --data DIR --name NAME",
		Short: "Print a one-use link that enrols a phone",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				link, err := c.Invite(ctx, name, ward, override)
				if err := confirm(cmd, err, "%s", link); err != nil {
					return err
				}
				return showQR(cmd, link)
			})
		},
	}
	serverDataFlag(cmd, &dir)
	requiredFlag(cmd, &name, "name", "the `NAME` that the phone's writes will carry")
	cmd.Flags().StringVar(&ward, "ward", "", "the phone's `WARD`; copies are spread across wards")
	cmd.Flags().BoolVar(&override, "override", false, "enrol even if no other phone is awake to hold the enrolment")
	return cmd
}

// showQR draws a link for a camera, if the output is a terminal.
func showQR(cmd *cobra.Command, link string) error {
	if !term.IsTerminal(int(os.Stdout.Fd())) {
		return nil
	}
	code, err := qrcode.New(link, qrcode.Low)
	if err == nil {
		tell(cmd, "%s", code.ToSmallString(false))
	}
	return err
}
