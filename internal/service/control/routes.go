package control

import (
	"errors"
	"net/http"

	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/service/audit"
	"lifeboat/internal/service/cases"
)

// A route is one row of the table of commands. What has no row is refused. All have the same role: whoever can read the
// server's folder is its operator.
type route struct {
	path    string
	logs    audit.Rule
	handler http.HandlerFunc
}

func (h handlers) table() []route {
	return []route{
		roleCommand.row(audit.Nothing, h.role),
		keyCommand.row(audit.Nothing, h.key),
		unlockCommand.row(audit.Nothing, h.unlock),
		statusCommand.row(audit.Nothing, h.status),
		checkpointCommand.row(audit.Nothing, h.checkpoint),
		reading(coverageCommand.row(audit.Nothing, h.coverage)),
		reading(stampedCommand.row(audit.Nothing, h.stamped)),
		reading(exposureCommand.row(audit.Nothing, h.exposure)),
		wardCommand.row(audit.Changes, h.changeWard),
		phoneRoleCommand.row(audit.Changes, h.changeRole),
		reading(carersCommand.row(audit.Nothing, h.carers)),
		reading(accessCommand.row(audit.List, h.access)),
		reading(openNoteCommand.row(audit.Itself, h.openNote)),
		addCarersCommand.row(audit.Changes, h.addCarers),
		removeCarersCommand.row(audit.Changes, h.removeCarers),
		inviteCommand.row(audit.Changes, h.invite),
		revokeCommand.row(audit.Changes, h.revoke),
		retireCommand.row(audit.Changes, h.retire),
		revokeServerCommand.row(audit.Changes, h.revokeServer),
		nameServerCommand.row(audit.Changes, h.nameServer),
		siteLossCommand.row(audit.Nothing, h.siteLoss),
		lossStepCommand.row(audit.Changes, h.lossStep),
		reading(lossReportCommand.row(audit.List, h.lossReport)),
		pollKitCommand.row(audit.Nothing, h.pollKit),
		issueKitCommand.row(audit.Changes, h.issueKit),
		finishKitCommand.row(audit.Changes, h.finishKitChange),
		reading(slipsCommand.row(audit.Nothing, h.slips)),
		cancelSlipCommand.row(audit.Changes, h.cancelSlip),
		confirmRosterCommand.row(audit.Changes, h.confirmRoster),
		awaitSafeCommand.row(audit.Nothing, h.awaitSafe),
		reading(tokensCommand.row(audit.Nothing, h.tokens)),
		shareTokensCommand.row(audit.Changes, h.shareTokens),
		reading(unheardCommand.row(audit.Nothing, h.unheard)),
		writeOffCommand.row(audit.Changes, h.writeOff),
		reading(settingCommand.row(audit.Nothing, h.setting)),
		setCommand.row(audit.Changes, h.set),
		reading(languageCommand.row(audit.Nothing, h.language)),
		setLanguageCommand.row(audit.Changes, h.setLanguage),
		reading(formsCommand.row(audit.Nothing, h.forms)),
		setFormsCommand.row(audit.Changes, h.setForms),
		rehearseCommand.row(audit.Nothing, h.rehearse),
		reading(route{forReviewPath, audit.List, h.listForReview(false)}),
		acceptCommand.row(audit.Changes, h.accept),
		rejectCommand.row(audit.Changes, h.reject),
		reading(route{rejectedPath, audit.List, h.listForReview(true)}),
		reading(heldActsCommand.row(audit.Nothing, h.heldActs)),
		dismissCommand.row(audit.Changes, h.dismiss),
		referCommand.row(audit.Itself, h.refer),
		admitCommand.row(audit.List, h.admit),
		patientListCommand.row(audit.List, h.importPatients),
		mirrorAddressesCommand.row(audit.Changes, h.setMirrorAddresses),
		diskExportCommand.row(audit.Itself, h.logExportOfDisk),
		{evacuatePath, audit.List, h.evacuate},
		reading(route{reportPath, audit.List, h.report}),
		reading(route{missingPath, audit.List, h.missing}),
		reading(route{chartPath, audit.Itself, h.chart}),
		reading(route{exportPath, audit.Itself, h.export}),
		{importPath, audit.Changes, h.importEvents},
		{receivePath, audit.Changes, h.receive},
	}
}

// reading has a command answered while the server's disk is full. It must change nothing but the access log.
func reading(row route) route {
	handler := row.handler
	row.handler = func(w http.ResponseWriter, r *http.Request) {
		handler(w, r.WithContext(serverhost.OnlyReading(r.Context())))
	}
	return row
}

func routes(dir string, backend Backend, index *cases.Index) *http.ServeMux {
	mux := http.NewServeMux()
	h := handlers{dir, backend, index}
	for _, row := range h.table() {
		mux.Handle("POST "+row.path, h.logged(row))
	}
	return mux
}

// logged holds a command to its rule. A spare can add nothing to the site's log.
func (h handlers) logged(row route) http.HandlerFunc {
	action, logs := row.logs.OnArrival()
	return func(w http.ResponseWriter, r *http.Request) {
		if logs {
			err := LogArrival(r.Context(), h.backend, action, row.path[1:])
			if err != nil && !errors.Is(err, serverhost.ErrSpare) {
				http.Error(w, err.Error(), http.StatusConflict)
				return
			}
		}
		row.handler(w, r)
	}
}
