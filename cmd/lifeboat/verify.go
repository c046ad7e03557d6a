package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"lifeboat/internal/service/verify"
)

func newVerifyCommand() *cobra.Command {
	var dir string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "verify --data DIR",
		Short: "Recheck every seal and chain on a server's or a phone's disk",
		Long: "Recheck every record, signature, seal and chain in a server's or a phone's folder, and fail on any damage.\n" +
			"It changes nothing, and works while the server or phone is running.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			report, err := verify.Folder(dir)
			if err != nil {
				return err
			}
			if asJSON {
				err = printJSON(cmd.OutOrStdout(), report)
			} else {
				printReport(cmd, report)
			}
			return errors.Join(err, verdict(dir, report, "restart its server or phone, which fetches again whatever others hold"))
		},
	}
	requiredFlag(cmd, &dir, "data", "the server's or phone's folder, `DIR`")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the report as JSON")
	return cmd
}

func printReport(cmd *cobra.Command, report verify.Report) {
	for _, line := range report.Damage {
		fmt.Fprintln(cmd.OutOrStdout(), "damaged:", line)
	}
	fmt.Fprintf(cmd.OutOrStdout(), "%d entries in %d sealed runs are sound\n", report.Entries, report.Runs)
	if report.Shares > 0 {
		fmt.Fprintf(cmd.OutOrStdout(), "%d shares of older pages are as a server signed them\n", report.Shares)
	}
}

func verdict(dir string, report verify.Report, remedy string) error {
	if len(report.Damage) == 0 {
		return nil
	}
	return fmt.Errorf("%s is damaged (%s); %s", dir, report.Damage[0], remedy)
}
