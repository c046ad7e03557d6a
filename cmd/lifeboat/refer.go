package main

import (
	"context"

	"lifeboat/internal/service/control"
	"lifeboat/internal/storage/durable"

	"github.com/spf13/cobra"
)

func newReferCommand() *cobra.Command {
	var dir, out string
	var request control.ReferRequest
	cmd := &cobra.Command{
		Use:   "refer --data DIR --patient KEY --out FILE",
		Short: "Write one patient's encrypted record for another site, and print its code",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return read(cmd, dir, func(ctx context.Context, c *control.Client) error {
				made, err := c.Refer(ctx, request)
				if err == nil {
					err = durable.CreateFile(out, made.File)
				}
				return confirm(cmd, err, "Wrote %s, for wristband %s.\n%s.\nSend the file. Give its code by another way, such as by radio:\n%s",
					out, made.Wristband, made.Text, made.Code)
			})
		},
	}
	serverDataFlag(cmd, &dir)
	stoppedKitFlag(cmd)
	flags := cmd.Flags()
	flags.StringVar(&request.Patient, "patient", "", "the patient's wristband `KEY`")
	flags.StringVar(&out, "out", "", "the `FILE` to write, which must not exist")
	flags.StringVar(&request.To, "to", "", "where the patient is going")
	flags.StringVar(&request.Reason, "reason", "", "why the patient is referred")
	flags.StringVar(&request.Transport, "transport", "", "what the patient needs on the way")
	flags.StringVar(&request.Contact, "contact", "", "who to ask at this site, and how")
	flags.StringVar(&request.ContactThere, "contact-there", "", "who has agreed to take the patient")
	flags.StringVar(&request.Sender, "sender", "", "your name")
	_ = cmd.MarkFlagRequired("patient") // both flags exist
	_ = cmd.MarkFlagRequired("out")
	return cmd
}
