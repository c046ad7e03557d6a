package control

import (
	"context"
	"errors"
	"net/http"
	"time"

	"lifeboat/internal/core/ledger"
	"lifeboat/internal/core/server"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/service/cases"
)

// A command waits this long for a server that is about to be able to answer it.
const (
	patience   = 10 * time.Second
	retryEvery = 50 * time.Millisecond
)

// A Backend is the server that commands are about.
type Backend interface {
	// Do calls f with the server to itself, and returns once all that f saw or did is durable.
	Do(ctx context.Context, f func(*server.Server)) error
	// Peek is Do without the wait for the disk.
	Peek(ctx context.Context, f func(*server.Server)) error
	Role() serverhost.Role
}

// handlers is the server's side of each command.
type handlers struct {
	dir      string
	backend  Backend
	patients *cases.Index
}

func routes(dir string, backend Backend, index *cases.Index) *http.ServeMux {
	mux := http.NewServeMux()
	h := handlers{dir, backend, index}
	roleCommand.handle(mux, h.role)
	keyCommand.handle(mux, h.key)
	unlockCommand.handle(mux, h.unlock)
	statusCommand.handle(mux, h.status)
	checkpointCommand.handle(mux, h.checkpoint)
	coverageCommand.handle(mux, h.coverage)
	stampedCommand.handle(mux, h.stamped)
	exposureCommand.handle(mux, h.exposure)
	wardCommand.handle(mux, h.changeWard)
	phoneRoleCommand.handle(mux, h.changeRole)
	carersCommand.handle(mux, h.carers)
	accessCommand.handle(mux, h.access)
	openNoteCommand.handle(mux, h.openNote)
	addCarersCommand.handle(mux, h.addCarers)
	removeCarersCommand.handle(mux, h.removeCarers)
	inviteCommand.handle(mux, h.invite)
	revokeCommand.handle(mux, h.revoke)
	retireCommand.handle(mux, h.retire)
	revokeServerCommand.handle(mux, h.revokeServer)
	pollKitCommand.handle(mux, h.pollKit)
	issueKitCommand.handle(mux, h.issueKit)
	finishKitCommand.handle(mux, h.finishKitChange)
	slipsCommand.handle(mux, h.slips)
	cancelSlipCommand.handle(mux, h.cancelSlip)
	confirmRosterCommand.handle(mux, h.confirmRoster)
	awaitSafeCommand.handle(mux, h.awaitSafe)
	tokensCommand.handle(mux, h.tokens)
	shareTokensCommand.handle(mux, h.shareTokens)
	writeOffCommand.handle(mux, h.writeOff)
	settingCommand.handle(mux, h.setting)
	setCommand.handle(mux, h.set)
	languageCommand.handle(mux, h.language)
	setLanguageCommand.handle(mux, h.setLanguage)
	rehearseCommand.handle(mux, h.rehearse)
	forReviewCommand.handle(mux, h.forReview)
	acceptCommand.handle(mux, h.accept)
	rejectCommand.handle(mux, h.reject)
	rejectedCommand.handle(mux, h.rejected)
	heldActsCommand.handle(mux, h.heldActs)
	dismissCommand.handle(mux, h.dismiss)
	referCommand.handle(mux, h.refer)
	admitCommand.handle(mux, h.admit)
	patientListCommand.handle(mux, h.importPatients)
	mux.HandleFunc("POST "+reportPath, h.report)
	mux.HandleFunc("POST "+missingPath, h.missing)
	mux.HandleFunc("POST "+chartPath, h.chart)
	mux.HandleFunc("POST "+exportPath, h.export)
	mux.HandleFunc("POST "+importPath, h.importEvents)
	mux.HandleFunc("POST "+receivePath, h.receive)
	return mux
}

// query returns what f makes of the server, once that is durable.
func query[T any](ctx context.Context, backend Backend, f func(*server.Server) T) (result T, err error) {
	err = backend.Do(ctx, func(s *server.Server) { result = f(s) })
	return result, err
}

// change makes a durable change, waiting if need be for the server to open its term.
func change(ctx context.Context, backend Backend, f func(*server.Server) error) (struct{}, error) {
	return struct{}{}, retry(ctx, func() error {
		refusal, err := query(ctx, backend, f)
		return errors.Join(err, refusal)
	})
}

// retry calls f until it ends in something other than an error that passes by itself.
func retry(ctx context.Context, f func() error) error {
	for began := time.Now(); ; {
		err := f()
		passing := errors.Is(err, server.ErrNotStamping) || errors.Is(err, ledger.ErrStale)
		if !passing || time.Since(began) > patience || !wake.After(ctx, retryEvery) {
			return err
		}
	}
}
