package control

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/model/names"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/token"
)

const (
	tokensCommand      command[struct{}, Tokens]   = "/tokens"
	shareTokensCommand command[struct{}, struct{}] = "/share-tokens"
)

// Tokens is who may use a server's API.
type Tokens struct {
	// Live is the tokens that work, by name. It has this server's sign-ins, and no other's.
	Live []roster.Token
	// Servers is how many the roster names.
	Servers int
	Role    serverhost.Role
}

// Tokens waits until the server has a part to play, and asks who may use it.
func (c *Client) Tokens(ctx context.Context) (Tokens, error) {
	return tokensCommand.call(ctx, c, struct{}{})
}

func (h handlers) tokens(ctx context.Context, _ struct{}) (Tokens, error) {
	if host, running := h.backend.(*serverhost.Host); running {
		return TokensOf(ctx, host)
	}
	return TokensOnDisk(h.dir, nil)
}

// TokensOf is Client.Tokens for a server in this process.
func TokensOf(ctx context.Context, host *serverhost.Host) (all Tokens, err error) {
	local, err := token.In(host.Dir()).All()
	if err != nil {
		return all, err
	}
	latest := host.LatestTime(ctx)
	err = host.WithRoster(ctx, func(r *roster.Roster, now time.Time) { all = tokensBy(r, local, now, latest) })
	all.Role = host.Role()
	return all, err
}

// TokensOnDisk is Client.Tokens for a folder whose server is not running. Without the folder's key, it gives only the
// tokens that were made there, and says that the server is locked.
func TokensOnDisk(dir string, keys folder.KeySource) (Tokens, error) {
	local, errFiles := token.In(dir).All()
	r, errRoster := serverhost.ReadRoster(dir, keys)
	locked := errors.Is(errRoster, folder.ErrKeyNeeded)
	if locked {
		r, errRoster = roster.Load(memstore.New(), trust.Key{}), nil
	}
	if err := errors.Join(errFiles, errRoster); err != nil {
		return Tokens{}, err
	}
	all := tokensBy(r, local, time.Now(), 0)
	all.Role = serverhost.Role{Stopped: true, Locked: locked}
	return all, nil
}

func tokensBy(r *roster.Roster, local map[token.Hash]token.Token, now time.Time, latest int64) Tokens {
	live := slices.DeleteFunc(r.Tokens(), func(t roster.Token) bool { return t.Revoked || local[t.Hash].Revoked })
	for _, file := range local {
		if file.WholeName {
			live = slices.DeleteFunc(live, func(t roster.Token) bool { return names.Same(t.Name, file.Name) && Suspends(file, t.Hash, r, latest) })
		}
	}
	for hash, file := range local {
		if _, known := r.Token(hash); !known && FileStands(file, r, now) {
			live = append(live, recordOf(file))
		}
	}
	slices.SortFunc(live, func(a, b roster.Token) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Role, b.Role)) })
	return Tokens{Live: live, Servers: len(r.Servers())}
}

// Suspends reports whether a sign-out that is stored in the folder stops one of the roster's tokens of its name. It does until it
// is recorded, unless the token was made after it. The time is that of serverhost.Host.LatestTime.
func Suspends(signOut token.Token, hash token.Hash, r *roster.Roster, latest int64) bool {
	if _, recorded := r.Token(signOut.Hash); recorded {
		return false
	}
	ago := time.Since(signOut.Made).Milliseconds()
	dated := 0 <= ago && ago < latest-sitetime.Unset
	return !dated || !slices.Contains(r.TokensMadeAfter(signOut.Name, latest-ago), hash)
}

// FileStands reports whether a token that only the folder has may be used, at the given time of the site's.
func FileStands(file token.Token, r *roster.Roster, now time.Time) bool {
	if file.Revoked || file.Lapsed() || file.Shown != nil || !file.SignIn && r.TokenVoid(file.Hash) || file.SignIn && file.KitChanges < r.Kit().Changes() {
		return false
	}
	signOuts := r.SignOuts(file.Name)
	if file.SignIn && file.SignOuts != token.NoRoster {
		return len(signOuts) <= file.SignOuts
	}
	// Whoever made the file did not know which sign-outs there had been, so only a younger one ends it. Ages are compared,
	// so that a machine's clock may be wrong.
	return len(signOuts) == 0 || now.Sub(time.UnixMilli(slices.Max(signOuts))) > time.Since(file.Made)
}

func recordOf(file token.Token) roster.Token {
	return roster.Token{Hash: file.Hash, Name: file.Name, Role: string(file.Role), Revoked: file.Revoked}
}

// ShareTokens has the server put what waits in its folder on its roster now, and waits if need be for it to open its term.
func (c *Client) ShareTokens(ctx context.Context) error {
	_, err := shareTokensCommand.call(ctx, c, struct{}{})
	return err
}

func (h handlers) shareTokens(ctx context.Context, _ struct{}) (struct{}, error) {
	return struct{}{}, retry(ctx, func() error { return ShareTokens(ctx, h.backend, token.In(h.dir)) })
}

// ShareTokens puts the tokens and revocations of a server's folder on its roster. A browser's sign-in stays with its
// server, since the kit opens another; its revocation travels. Only revocations are copied the other way.
func ShareTokens(ctx context.Context, backend Backend, files token.Store) error {
	local, err := files.All()
	if err != nil {
		return err
	}
	var shared []roster.Token
	var errRecord error
	err = backend.Peek(ctx, func(s *server.Server) {
		errRecord = recordTokens(s, local)
		shared = s.Roster().Tokens()
	})
	for _, t := range shared {
		if file, ok := local[t.Hash]; err == nil && ok && t.Revoked && !file.Revoked {
			file.Revoked = true
			err = files.Put(file)
		}
	}
	return errors.Join(err, errRecord)
}

// recordTokens logs the revocation of a name once, though it leaves a file for each token. A browser that signs out revokes nothing of the site's.
// Revocations of names go first, so that the record of a token that was made after one says so.
func recordTokens(s *server.Server, local map[token.Hash]token.Token) (err error) {
	var wholeNames, others []token.Token
	for _, file := range local {
		if file.WholeName {
			wholeNames = append(wholeNames, file)
		} else {
			others = append(others, file)
		}
	}
	for _, file := range append(wholeNames, others...) {
		record := func(s *server.Server) { err = s.RecordToken(recordOf(file)) }
		switch {
		case file.WholeName && s.SignOutNeedsPhones(file.Name, time.Since(file.Made)) && isLastOfName(file, local):
		case file.WholeName:
			err = s.RecordSignOut(recordOf(file), time.Since(file.Made))
		case file.Revoked && (file.SignIn || file.WithOthers):
			s.OnBehalfOf(server.Nobody, record)
		case file.Revoked:
			record(s)
		case !file.SignIn && FileStands(file, s.Roster(), s.Time()):
			err = s.RecordTokenMade(recordOf(file), time.Since(file.Made))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isLastOfName is false once the operator has revoked a name again in this folder, or made a token of it. Neither may wait.
func isLastOfName(signOut token.Token, local map[token.Hash]token.Token) bool {
	for _, file := range local {
		asked := file.WholeName || !file.Revoked && !file.SignIn
		if asked && names.Same(file.Name, signOut.Name) && file.Made.After(signOut.Made) {
			return false
		}
	}
	return true
}
