package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"lifeboat/internal/link"
)

// requiredFlag adds a string flag that must be given, and not as an empty string.
func requiredFlag(cmd *cobra.Command, value *string, name, usage string) {
	cmd.Flags().Var((*nonEmpty)(value), name, usage+" (required)")
	cobra.CheckErr(cmd.MarkFlagRequired(name))
}

// serverDataFlag adds --data to a command that works on a server's folder.
func serverDataFlag(cmd *cobra.Command, dir *string) {
	requiredFlag(cmd, dir, "data", "the server's folder, `DIR`")
}

type nonEmpty string

func (s *nonEmpty) String() string { return string(*s) }
func (*nonEmpty) Type() string     { return "string" }

func (s *nonEmpty) Set(text string) error {
	if strings.TrimSpace(text) == "" {
		return errors.New("it is empty")
	}
	*s = nonEmpty(text)
	return nil
}

// urlList is a flag for a server's address, which may be given more than once.
type urlList []string

func (l *urlList) String() string { return strings.Join(*l, ",") }
func (*urlList) Type() string     { return "URL" }

func (l *urlList) Set(text string) error {
	url, err := link.CleanURL(text)
	*l = append(*l, url)
	return err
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

// oneArgument is cobra.ExactArgs(1), with an error that says what the argument is.
func oneArgument(cmd *cobra.Command, args []string) error {
	if len(args) != 1 {
		return fmt.Errorf("one argument is needed, and %d were given: %s", len(args), cmd.UseLine())
	}
	return nil
}
