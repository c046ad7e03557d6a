package main

import (
	"bytes"
	"context"
	"io"
	"os"

	"github.com/spf13/cobra"

	"lifeboat/internal/service/control"
	"lifeboat/web/languages"
)

func newLanguageCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "language --data DIR TAG [FILE]",
		Short: "Show the app's messages in a language, such as fr or sw, or correct or add that language from a file",
		Args:  cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			tag := args[0]
			if len(args) == 1 {
				return read(cmd, dir, func(ctx context.Context, c *control.Client) error {
					file, err := c.Language(ctx, tag)
					return confirm(cmd, err, "%s", verbatim(bytes.TrimSpace(file)))
				})
			}
			source, err := os.Open(args[1])
			if err != nil {
				return err
			}
			defer source.Close()
			file, err := io.ReadAll(io.LimitReader(source, languages.LargestFile+1))
			if err != nil {
				return err
			}
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				return confirmAct(cmd, c, c.SetLanguage(ctx, tag, file), "The site now uses the messages in %s.", args[1])
			})
		},
	}
	serverDataFlag(cmd, &dir)
	stoppedKitFlag(cmd)
	return cmd
}
