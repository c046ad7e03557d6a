package main

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"lifeboat/internal/host/link"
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
