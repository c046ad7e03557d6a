package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"lifeboat/internal/service/control"
)

func newReceiveCommand() *cobra.Command {
	var dir string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "receive --data DIR FILE",
		Short: "Take in the file of a phone that cannot come",
		Long: "Take in what `lifeboat phone handover` or the app saved. It fills gaps under their seals, and stamps the phone's\n" +
			"own writes under its name. Nothing counts twice, however often the file or the phone comes.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			if info, err := file.Stat(); err == nil && info.IsDir() {
				return fmt.Errorf("%s is a folder; make a file of a phone's with `lifeboat phone handover`", args[0])
			}
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				received, err := c.Receive(ctx, file)
				if err == nil && asJSON {
					return printJSON(cmd.OutOrStdout(), received)
				}
				return confirm(cmd, err, "%s", strings.Join(received.Summary, "\n"))
			})
		},
	}
	serverDataFlag(cmd, &dir)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	return cmd
}
