package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/names"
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
			switch {
			case list:
				return listTokens(cmd, dir)
			case cmd.Flags().Changed("revoke"):
				return revokeTokens(cmd, dir, revoke)
			}
			return issueToken(cmd, dir, name, token.Role(role))
		},
	}
	serverDataFlag(cmd, &dir)
	stoppedKitFlag(cmd)
	cmd.Flags().StringVar(&name, "name", "", "the `NAME` of the person or system that will hold it")
	cmd.Flags().StringVar(&role, "role", string(token.Write), "its `ROLE`: monitor, read, write or operator")
	cmd.Flags().StringVar(&revoke, "revoke", "", "revoke every token of this `NAME`")
	cmd.Flags().BoolVar(&list, "list", false, "list the names and roles of the tokens")
	cmd.MarkFlagsOneRequired("name", "revoke", "list")
	cmd.MarkFlagsMutuallyExclusive("name", "revoke", "list")
	return cmd
}

// tokenPatience is how long a server has to take a change of tokens, and hand it to the phones.
const tokenPatience = 5 * time.Second

func issueToken(cmd *cobra.Command, dir, name string, role token.Role) error {
	ctx, cancel := context.WithTimeout(cmd.Context(), tokenPatience)
	defer cancel()
	// A server that is stopped or still starting records the token when it can.
	if known, err := control.NewClient(dir).Tokens(ctx); err == nil {
		if err := known.Role.Refusal(); err != nil {
			return err
		}
	}
	secret, err := token.In(dir).Issue(name, role)
	if err := confirm(cmd, err, "%s", secret); err != nil {
		return err
	}
	if pending, err := spreadTokens(cmd.Context(), dir); err != nil || pending {
		tell(cmd, "%s", pendingNotice)
	}
	return nil
}

func revokeTokens(cmd *cobra.Command, dir, name string) error {
	known, err := knownTokens(cmd, dir)
	if err := cmp.Or(err, known.Role.Refusal()); err != nil {
		return err
	}
	if err := storeRevocations(token.In(dir), known, name); err != nil {
		return err
	}
	pending, err := spreadTokens(cmd.Context(), dir)
	// Where the site has had no other server, nothing else can be honouring the token.
	if alone := known.Role.Stopped && !known.Role.Locked && known.Servers <= 1; err != nil && !alone {
		return fmt.Errorf("only this folder has the revocation, so another server may still honour the token; run this where the site's server is leading: %w", err)
	}
	if err != nil || pending {
		tell(cmd, "%s", pendingNotice)
	}
	return nil
}

// storeRevocations leaves in the folder the revocation of every token of a name.
func storeRevocations(files token.Store, known control.Tokens, name string) error {
	named := slices.DeleteFunc(known.Live, func(t roster.Token) bool { return !names.Same(t.Name, name) })
	// This folder may not know of them all: it may be locked or old, and other servers have sign-ins and tokens of their own.
	if err := files.SignOutAll(name); err != nil {
		return err
	}
	for _, t := range named {
		if err := files.Put(token.Token{Name: t.Name, Role: token.Role(t.Role), Hash: t.Hash, Revoked: true, WithOthers: true}); err != nil {
			return err
		}
	}
	if len(named) == 0 && name != token.KitSession && !known.Role.Locked {
		return fmt.Errorf("no token is named %q; if this server has yet to hear of one, that is revoked", name)
	}
	return nil
}

// spreadTokens has the folder's server record a change of tokens, and reports whether too few phones hold it yet.
func spreadTokens(ctx context.Context, dir string) (pending bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, tokenPatience)
	defer cancel()
	client := control.NewClient(dir)
	if err := client.ShareTokens(ctx); err != nil {
		return true, err
	}
	acts, err := client.AwaitSafe(ctx)
	return err != nil || len(acts) > 0, nil
}

// knownTokens asks the running server, or reads the folder of one that is stopped or slow to start.
func knownTokens(cmd *cobra.Command, dir string) (control.Tokens, error) {
	ctx, cancel := context.WithTimeout(cmd.Context(), tokenPatience)
	defer cancel()
	known, err := control.NewClient(dir).Tokens(ctx)
	if errors.Is(err, control.ErrNotRunning) || ctx.Err() != nil || known.Role.Locked {
		known, err = control.TokensOnDisk(dir, keySource(cmd, dir))
	}
	if known.Role.Locked {
		tell(cmd, "The folder is encrypted, so only the tokens that were made in it are known. For the others, give --kit FILE.")
	}
	return known, err
}

func listTokens(cmd *cobra.Command, dir string) error {
	known, err := knownTokens(cmd, dir)
	for _, t := range known.Live {
		fmt.Fprintln(cmd.OutOrStdout(), sprint("%s\t%s", t.Name, t.Role))
	}
	return err
}
