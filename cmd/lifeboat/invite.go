package main

import (
	"context"
	"fmt"
	"os"

	"github.com/skip2/go-qrcode"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/service/control"
)

func newInviteCommand() *cobra.Command {
	var dir, name, ward, cancel string
	var override, list bool
	var role roster.Role
	cmd := &cobra.Command{
		Use:   "invite --data DIR --name NAME",
		Short: "Print a one-use link that enrols a phone",
		Long:  "Print a one-use link that enrols a phone. Any earlier link in that name stops working.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				switch {
				case list:
					return listSlips(cmd, c)
				case cmd.Flags().Changed("cancel"):
					return confirmAct(cmd, c, c.CancelSlip(ctx, cancel), "Cancelled the slip for %s.", cancel)
				}
				link, err := c.MakeSlip(ctx, server.Slip{Name: name, Ward: ward, Override: override, Role: role})
				if err := confirm(cmd, err, "%s", link); err != nil {
					return err
				}
				return showQR(cmd, link)
			})
		},
	}
	serverDataFlag(cmd, &dir)
	cmd.Flags().StringVar(&name, "name", "", "the `NAME` that the phone's writes will carry")
	cmd.Flags().StringVar(&ward, "ward", "", "the phone's `WARD`; copies are spread across wards")
	cmd.Flags().TextVar(&role, "role", roster.RoleCarer, "the phone's `ROLE`: carer, reader, or holder, which can neither read nor write")
	cmd.Flags().BoolVar(&override, "override", false, "enrol even if too few phones are awake to hold the enrolment")
	cmd.Flags().BoolVar(&list, "list", false, "list the names and wards of the unused links")
	cmd.Flags().StringVar(&cancel, "cancel", "", "cancel the unused link in this `NAME`")
	cmd.MarkFlagsOneRequired("name", "list", "cancel")
	cmd.MarkFlagsMutuallyExclusive("name", "list", "cancel")
	return cmd
}

func listSlips(cmd *cobra.Command, c *control.Client) error {
	slips, err := c.Slips(cmd.Context())
	for _, slip := range slips {
		fmt.Fprintln(cmd.OutOrStdout(), sprint("%s\t%s", slip.Name, slip.Ward))
	}
	return err
}

// showQR draws a link for a camera, if the output is a terminal.
func showQR(cmd *cobra.Command, link string) error {
	if !term.IsTerminal(int(os.Stdout.Fd())) {
		return nil
	}
	code, err := qrcode.New(link, qrcode.Low)
	if err == nil {
		tell(cmd, "%s", verbatim(code.ToSmallString(false)))
	}
	return err
}
