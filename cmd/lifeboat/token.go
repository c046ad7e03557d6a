package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/internal/service/control"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/token"
)

func newTokenCommand() *cobra.Command {
	var dir, name, role, revoke string
	var list bool
	cmd := &cobra.Command{
		Use:   "token --data DIR --name NAME",
		Short: "Make a token for the API or the console",
		Long: "Print a new token. It is shown once, and works at once, and on any later server of the site.\n" +
			"Roles: monitor (metrics), read, write, operator (the console). Each includes those before it.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if _, err := folder.LoadIdentity(dir); err != nil {
				return err
			}
			tokens := token.In(dir)
			if !cmd.Flags().Changed("name") {
				_ = control.NewClient(dir).ShareTokens(cmd.Context()) // with no server, the folder has all that is known
			}
			switch {
			case list:
				return listTokens(cmd, tokens)
			case cmd.Flags().Changed("revoke"):
				return spreadTokens(cmd, dir, tokens.Revoke(revoke))
			}
			secret, err := tokens.Issue(name, token.Role(role))
			return spreadTokens(cmd, dir, confirm(cmd, err, "%s", secret))
		},
	}
	serverDataFlag(cmd, &dir)
	cmd.Flags().StringVar(&name, "name", "", "the `NAME` of the person or system that will hold it")
	cmd.Flags().StringVar(&role, "role", string(token.Write), "its `ROLE`: monitor, read, write or operator")
	cmd.Flags().StringVar(&revoke, "revoke", "", "revoke every token of this `NAME`")
	cmd.Flags().BoolVar(&list, "list", false, "list the names and roles of the tokens")
	cmd.MarkFlagsOneRequired("name", "revoke", "list")
	cmd.MarkFlagsMutuallyExclusive("name", "revoke", "list")
	return cmd
}

// spreadTokens has the folder's server, if one is stamping, hand a change of tokens to the phones.
func spreadTokens(cmd *cobra.Command, dir string, err error) error {
	if err != nil {
		return err
	}
	const patience = 5 * time.Second
	ctx, cancel := context.WithTimeout(cmd.Context(), patience)
	defer cancel()
	client := control.NewClient(dir)
	var pending []string
	if err = client.ShareTokens(ctx); err == nil {
		pending, err = client.AwaitSafe(ctx)
	}
	if err != nil || len(pending) > 0 {
		tell(cmd, "%s", pendingNotice)
	}
	return nil
}

func listTokens(cmd *cobra.Command, tokens token.Store) error {
	all, err := tokens.List()
	for _, t := range all {
		fmt.Fprintf(cmd.OutOrStdout(), "%s\t%s\n", t.Name, t.Role)
	}
	return err
}
