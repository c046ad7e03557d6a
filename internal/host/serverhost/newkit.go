package serverhost

import (
	"context"
	"errors"
	"fmt"

	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/unlock"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store"
)

// A NewKit ends Run when the server is to take up a later kit. Its caller must then open the folder again, with that kit.
// Every part of a host has the old identity, so they all start afresh, as at any restart.
type NewKit struct {
	Kit *kit.Kit
	// NewRole is set if the kit is the same, and it is the server's part that changes.
	NewRole bool
}

func (n NewKit) Error() string {
	if n.NewRole {
		return "the server is starting again in its new role"
	}
	return "the server is starting again with its new kit"
}

// TakeUpKit has Run end with NewKit.
func (h *Host) TakeUpKit(k *kit.Kit) { h.restart(NewKit{Kit: k}) }

// checkKitByRoster is a folder.KitCheck.
func checkKitByRoster(records store.Store, k *kit.Kit) error {
	if roster.OfAnotherSite(records, k.Site()) { // any key opens a store of 0.6.0, which is not encrypted
		return errors.New("it belongs to another site; if the kit is the right one, give it an empty folder")
	}
	return roster.Load(records, k.Site()).CheckNextKit(k.Lineage())
}

// untilNewKit is a context that also ends at TakeUpKit.
func (h *Host) untilNewKit(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(h.restarting, cancel)
	return ctx, cancel
}

// AuthorityPEM is the certificate for a browser to install now. While a change of kit is unfinished that is the old kit's,
// since a server of the old kit may yet replace this one.
func (h *Host) AuthorityPEM(ctx context.Context) []byte {
	changes := h.Identity().Cert.Lineage.Changes()
	if current, _ := h.currentRole(); changes > 0 && current.core != nil {
		_ = current.core.peek(ctx, func(s *server.Server) { // with no roster to go by, the server's own kit stands
			if s.Roster().Highest() != 0 {
				changes = s.Roster().Kit().Changes()
			}
		})
	}
	return h.folder.Public.AuthorityAfter(changes)
}

// kitWarnings says what an earlier kit can still do. It names no phone, since warnings go to headquarters.
func (h *Host) kitWarnings(status *report.KitStatus) (warnings []string) {
	switch {
	case status == nil:
		return nil
	case status.Ended:
		return []string{"This server's kit ended when the server that issued it was revoked, so phones refuse it. " +
			"Start a replacement in an empty folder with the old kit, and begin the change again."}
	case !status.InForce:
		return []string{"The change of kit is not finished, or no phone has told this server that it is, so the old kit may still make a server. " +
			"Finish it with the new kit, in the console or with `lifeboat kit change`."}
	case len(status.Lagging) > 0:
		warnings = append(warnings, fmt.Sprintf("Phones that may still trust the old kit: %d. Open the app on each, and if it stays listed, type the code %s there.",
			len(status.Lagging), status.Code))
	}
	if h.folder.Public.SharesAuthority() {
		warnings = append(warnings, "Release 0.7.0 gave this kit the same certificate as the one before, so whoever has that kit or its servers "+
			"can deceive a browser. Change the kit once more, and then replace the certificate in each browser.")
	}
	if len(status.Leaked) > 0 {
		warnings = append(warnings, fmt.Sprintf("Phones that were given the new kit's keys before their revocation was heard of: %d. Change the kit again.",
			len(status.Leaked)))
	}
	if status.Twice {
		warnings = append(warnings, fmt.Sprintf("Two kits were made with the code %s, and only kit number %d can replace this server. "+
			"Test each copy with `lifeboat kit check --data`, or change the kit again.", status.Code, status.Changes+1))
	}
	if h.earlierKitOpensDisk() {
		warnings = append(warnings, "The old kit can still open this server's disk. That ends once the records are encrypted again, and "+
			"every phone has connected or a day has passed in which no further phone has.")
	}
	return warnings
}

func (h *Host) earlierKitOpensDisk() bool {
	return h.folder.Lock() == unlock.EveryKit || h.folder.Store.Rekeying()
}
