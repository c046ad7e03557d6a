package control

import (
	"context"
	"errors"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/storage/token"
)

const shareTokensCommand command[struct{}, struct{}] = "/share-tokens"

// ShareTokens has the server bring the tokens in its folder and those on its roster into step now.
func (c *Client) ShareTokens(ctx context.Context) error {
	_, err := shareTokensCommand.call(ctx, c, struct{}{})
	return err
}

func (h handlers) shareTokens(ctx context.Context, _ struct{}) (struct{}, error) {
	return struct{}{}, ShareTokens(ctx, h.backend, token.In(h.dir))
}

// ShareTokens copies tokens and revocations from a server's folder to its roster, and back.
// A browser's session stays with its server, since the kit opens another; its revocation travels.
func ShareTokens(ctx context.Context, backend Backend, files token.Store) error {
	local, err := files.All()
	if err != nil {
		return err
	}
	var shared []roster.Token
	var errRecord error
	err = backend.Peek(ctx, func(s *server.Server) {
		for hash, t := range local {
			if errRecord == nil && (t.Revoked || t.Name != token.KitSession) {
				errRecord = s.RecordToken(roster.Token{Hash: hash, Name: t.Name, Role: string(t.Role), Revoked: t.Revoked})
			}
		}
		shared = s.Roster().Tokens()
	})
	for _, t := range shared {
		if known, ok := local[t.Hash]; err == nil && (!ok || t.Revoked && !known.Revoked) {
			err = files.Put(token.Token{Name: t.Name, Role: token.Role(t.Role), Hash: t.Hash, Revoked: t.Revoked})
		}
	}
	return errors.Join(err, errRecord)
}
