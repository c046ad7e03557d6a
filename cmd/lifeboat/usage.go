package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// execute runs the command line. A mistake in the line itself is followed by the right way to write it.
func execute(ctx context.Context, root *cobra.Command) error {
	understood := false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := cmp.Or(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		understood = err == nil
		return err
	}
	out := &notingWriter{to: root.OutOrStdout()}
	root.SetOut(out)
	cmd, err := root.ExecuteContextC(ctx)
	if err != nil && !understood && cmd != root {
		return fmt.Errorf("%w\nUsage: %s\nFor more, add --help", err, strings.Join(forms(cmd), "\n       "))
	}
	if cmd.Name() == "serve" {
		return err // its output is no result, and a service may have nowhere to print
	}
	return cmp.Or(err, out.failure())
}

// forms is how a command is written, or else each command of a group.
func forms(cmd *cobra.Command) (lines []string) {
	if !cmd.HasSubCommands() {
		return []string{cmd.Parent().CommandPath() + " " + cmd.Use}
	}
	for _, member := range cmd.Commands() {
		lines = append(lines, forms(member)...)
	}
	return lines
}

// group returns a command that only holds others. Unlike cobra's default, it fails on a name it does not know.
func group(use, short string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use: use, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(commands...)
	return cmd
}
