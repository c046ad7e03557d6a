package main

import (
	"context"
	"io"
	"os"
	"time"

	"lifeboat/internal/service/control"
	"lifeboat/internal/service/referral"

	"github.com/spf13/cobra"
)

func newAdmitCommand() *cobra.Command {
	var dir string
	request := control.AdmitRequest{Patience: 10 * time.Second}
	cmd := &cobra.Command{
		Use:   "admit --data DIR --code CODE FILE",
		Short: "Take in a patient's record from another site",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			if request.File, err = io.ReadAll(io.LimitReader(file, referral.MostBytes+1)); err != nil {
				return err
			}
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				admitted, err := c.Admit(ctx, request)
				if err != nil {
					return err
				}
				return printAdmitted(cmd.OutOrStdout(), admitted, request)
			})
		},
	}
	serverDataFlag(cmd, &dir)
	cmd.Flags().StringVar(&request.Code, "code", "", "the `CODE` that the sender gave")
	cmd.Flags().StringVar(&request.Ward, "ward", "", "the ward whose board is to have the patient")
	cmd.Flags().BoolVar(&request.DryRun, "dry-run", false, "say what the file holds, and write nothing")
	_ = cmd.MarkFlagRequired("code") // the flag exists
	return cmd
}

func printAdmitted(w io.Writer, a control.Admitted, request control.AdmitRequest) error {
	t := newTable(w)
	t.row("%s, wristband %s.", a.Cover.Name, a.Patient)
	if a.Notice != "" {
		t.row("%s", a.Notice)
	}
	t.row("%s.", a.Text)
	for _, order := range a.Offers {
		t.row("Order offered, to continue from the chart in the app: %s", order)
	}
	if request.DryRun {
		t.row("Nothing was written. Would take in: %d of %d records.", a.New, a.Records)
		return t.Flush()
	}
	t.row("Records taken in: %d. Here already: %d.", a.New, a.Records-a.New)
	if request.Ward == "" && a.New == a.Records {
		t.row("No ward was given. Find the patient in the app, and move them to one.")
	}
	if a.Unsafe > 0 {
		t.row("Keep the file and its code: %d of these are not yet on three phones.", a.Unsafe)
	}
	return t.Flush()
}
