package control

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/operator/admission"
	"lifeboat/internal/core/server/stamping/sequencer"
	"lifeboat/internal/format/access"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/service/api/bound"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/service/english"
	"lifeboat/internal/service/patientlist"
	"lifeboat/internal/service/referral"
)

const (
	referCommand command[ReferRequest, referral.Made] = "/refer"
	admitCommand command[AdmitRequest, Admitted]      = "/admit"
)

// A ReferRequest asks for one patient's referral.
type ReferRequest struct {
	Patient string `json:"patient"`
	Sender  string `json:"sender"`
	referral.Letter
	// By is the hash of the token that asked, or zero for a command at the server.
	By event.Hash `json:"-"`
}

// check refuses text that is far longer than a letter, since it goes on the receiver's chart and papers.
func (r ReferRequest) check() error {
	const mostCharacters = 4000
	for _, text := range []string{r.To, r.Reason, r.Transport, r.Contact, r.ContactThere, r.Sender} {
		if n := utf8.RuneCountInString(text); n > mostCharacters {
			return BadReferral{fmt.Errorf("the text that starts %.30q has %d characters; each part of a referral's letter has at most %d", text, n, mostCharacters)}
		}
	}
	return nil
}

// An AdmitRequest brings a referral from another site.
type AdmitRequest struct {
	File    []byte
	Code    string
	Ward    string
	DryRun  bool
	Answers referral.Answers
	// By is the hash of the token that brought the file, or zero for a command at the server.
	By event.Hash
	// Patience is how long to wait for one more record to become safe.
	Patience time.Duration
}

// Admitted says what became of a referral.
type Admitted struct {
	referral.Intake
	// Unsafe is how many of the records that were taken in, now or earlier, are on fewer than three phones.
	Unsafe int `json:"unsafe"`
}

// A BadReferral is a refusal that trying again will not change.
type BadReferral struct{ error }

// Refer makes a patient's referral.
func (c *Client) Refer(ctx context.Context, request ReferRequest) (referral.Made, error) {
	return referCommand.call(ctx, c, request)
}

// Admit takes in a referral.
func (c *Client) Admit(ctx context.Context, request AdmitRequest) (Admitted, error) {
	return admitCommand.call(ctx, c, request)
}

func (h handlers) refer(ctx context.Context, request ReferRequest) (made referral.Made, err error) {
	err = retry(ctx, func() (err error) {
		made, err = Refer(ctx, h.backend, request)
		return err
	})
	return made, err
}

func (h handlers) admit(ctx context.Context, request AdmitRequest) (admitted Admitted, err error) {
	err = retry(ctx, func() (err error) {
		admitted, err = Admit(ctx, h.backend, request)
		return err
	})
	return admitted, err
}

// A judgedSite reads each chart together with the server's word on whether it is whole.
type judgedSite struct {
	clinic.Site
	view       cases.View
	kin        *cases.Kin
	closed     bool
	incomplete bool // some patient's chart that was read may lack records
	// known has the wristbands that were read, and of which no safe record and none that awaits review can be missing.
	known map[string]bool
}

// judgeSite raises a claim by the memory that long charts take, and refuses a chain of more than so many records.
func judgeSite(ctx context.Context, backend cases.Backend, memory *bound.Claim, mostRecords int) (*judgedSite, error) {
	j := &judgedSite{known: map[string]bool{}}
	var inReview cases.InReview
	err := backend.Do(ctx, func(s *server.Server) {
		j.view, j.closed, inReview = cases.ViewOf(s), s.Roster().Closed(), cases.InReviewAt(s)
	})
	if err != nil {
		return nil, err
	}
	j.kin = cases.NewKin(j.view.Kin)
	j.Site = j.view.Site(j.kin.Of)
	var weight int64
	read := map[event.Entity][]event.Entry{} // so that every fold is of the same records
	j.Read = func(entity event.Entity) ([]event.Entry, error) {
		if entries, known := read[entity]; known {
			return entries, nil
		}
		var load func() (server.Chart, error)
		var weigh func() int64
		tooLong := false
		limit := func(entries []event.Entry) []event.Entry {
			if tooLong = tooLong || len(entries) > mostRecords; tooLong {
				return entries[:0]
			}
			return entries
		}
		if err := backend.Do(ctx, func(s *server.Server) { load, weigh = s.ThinChart(entity, limit), s.ChartWeigher(entity) }); err != nil {
			return nil, err
		}
		const forms = 3 // a record is held as an entry, as a line and as text
		if weight += forms * weigh(); weight > lightRead {
			if err := memory.Raise(ctx, weight); err != nil {
				return nil, err
			}
		}
		chart, err := load()
		if tooLong {
			return nil, phrase.Error("referral.tooLarge")
		}
		if record.TypeOf(entity) == record.PatientType {
			lost := clinic.LostInReview([]event.Entity{entity}, nil, chart.Standing.Silences) != 0
			j.weigh(entity.Key, chart, lost || inReview.MayHave(entity))
		}
		if err = errors.Join(err, j.kin.Err); err == nil {
			read[entity] = chart.Entries
		}
		return chart.Entries, err
	}
	return j, nil
}

// weigh notes what a patient's chart may lack.
func (j *judgedSite) weigh(key string, chart server.Chart, lacksHeld bool) {
	const copies = 3 // of a safe record, so fewer unheard phones cannot hide one
	st := chart.Standing
	doubted := st.Stale || chart.MayLack || lacksHeld
	j.incomplete = j.incomplete || doubted || st.State != server.Whole
	j.known[key] = !doubted && (st.State == server.Whole || !st.Unsettled() && len(st.Unheard) < copies)
}

// Refer makes a patient's referral, signed by the server. An ambulance does not wait for a rebuild, so neither does
// this: the file then says that it may be incomplete.
func Refer(ctx context.Context, backend cases.Backend, request ReferRequest) (referral.Made, error) {
	return referUnder(ctx, backend, request, referral.NewCode())
}

func referUnder(ctx context.Context, backend cases.Backend, request ReferRequest, code string) (made referral.Made, _ error) {
	if err := request.check(); err != nil {
		return made, err
	}
	memory := bound.Bulk.Claim()
	defer memory.Release()
	site, err := judgeSite(ctx, backend, memory, referral.MostRecords)
	if err != nil {
		return made, err
	}
	patient, err := site.Patient(request.Patient)
	if err != nil {
		return made, badIfRefused(err)
	}
	if len(patient.Stays) == 0 && site.view.Standing().Unsettled() {
		return made, fmt.Errorf("%w: it still lacks records, and has none of the wristband %.80q; try again, or refer from the app", serverhost.ErrUnavailable, request.Patient)
	}
	signer := referral.Signer{Sign: site.view.SignReferral}
	cover := referral.Cover{Letter: request.Letter, Sender: request.Sender, Made: site.view.Now.UnixMilli()}
	cover.From, signer.Site, signer.Cert = site.view.Signer()
	if site.incomplete {
		cover.Lacks = []string{referral.LacksRecords}
	}
	contents, err := referral.Gather(site.Site, signer.Site, patient, cover, nil)
	if err == nil {
		made, err = referral.SealUnder(code, contents, signer)
	}
	if err == nil {
		chart := event.Entity{Type: record.PatientType, Key: made.Wristband}
		err = backend.Do(ctx, func(s *server.Server) {
			s.LogAccess(access.Exported, chart, "referral")
			if key, w, wanted := referral.Note(patient, contents.Cover); wanted {
				_, _ = s.SubmitAs(request.By, key, w) // a mirror or a closed mission takes no write, and the ambulance still needs its file
			}
		})
	}
	english.Fill(&made)
	return made, badIfRefused(err)
}

// Admit takes in a referral, unless that is a dry run. Each write's id comes from its contents, so sending one again adds nothing.
func Admit(ctx context.Context, backend cases.Backend, request AdmitRequest) (admitted Admitted, _ error) {
	if len(request.Ward) > admission.MaxNameBytes {
		return admitted, BadReferral{fmt.Errorf("a ward's name is at most %d bytes", admission.MaxNameBytes)}
	}
	contents, err := referral.Open(request.File, request.Code)
	if err != nil {
		return admitted, badIfRefused(err)
	}
	if _, err := patientlist.LookAfterRebuild(ctx, backend, request.Patience); err != nil {
		return admitted, err
	}
	memory := bound.Bulk.Claim()
	defer memory.Release()
	site, err := judgeSite(ctx, backend, memory, math.MaxInt)
	switch {
	case err != nil:
		return admitted, err
	case site.closed:
		return admitted, BadReferral{patientlist.ErrClosed}
	case site.view.Standing().State == server.Rebuilding:
		return admitted, patientlist.ErrRebuilding
	}
	_, siteKey, _ := site.view.Signer()
	knows := func(wristband string) bool { return site.known[wristband] }
	admitted.Intake, err = referral.Plan(referral.Receiver{Site: site.Site, Key: siteKey, Knows: knows, Now: site.view.Now.UnixMilli(), Answers: request.Answers}, contents)
	english.Fill(&admitted)
	if err == nil && len(admitted.Questions) > 0 { // each says who is on a chart, and what they are allergic to
		err = backend.Do(ctx, func(s *server.Server) {
			for _, shown := range admitted.Questions {
				s.LogAccess(access.OpenedChart, event.Entity{Type: record.PatientType, Key: shown.Wristband}, "beside a referral")
			}
		})
	}
	if err != nil || request.DryRun {
		return admitted, badIfRefused(err)
	}
	var writes []event.Write
	_ = admitted.Write(request.Ward, "", func(w event.Write) (event.ID, error) { // it fails only if this does
		writes = append(writes, w)
		return sequencer.KeyedEvent(keyOfWrite(w), w).ID, nil
	})
	if err := backend.Do(ctx, func(s *server.Server) {
		s.LogAccess(access.Acted, event.Entity{Type: record.PatientType, Key: admitted.Patient}, "the taking in of a referral")
	}); err != nil {
		return admitted, err
	}
	written, err := submitAll(ctx, backend, request.By, writes)
	if err == nil {
		admitted.Unsafe, err = patientlist.AwaitSafe(ctx, backend, written.Union(admitted.Earlier()), request.Patience)
	}
	return admitted, err
}

func keyOfWrite(w event.Write) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "referral %q %s %s", w.Entities[0].Key, w.Kind, w.Body)))
}

// submitAll stamps some writes a few at a time, so that live writes are not held up. It gives their positions.
func submitAll(ctx context.Context, backend cases.Backend, by event.Hash, writes []event.Write) (written event.Spans, _ error) {
	const atOnce = 64
	for batch := range slices.Chunk(writes, atOnce) {
		var refusal error
		err := backend.Do(ctx, func(s *server.Server) {
			for _, w := range batch {
				var id event.ID
				if id, refusal = s.SubmitAs(by, keyOfWrite(w), w); refusal != nil {
					return
				}
				if state, at, _ := s.WriteState(id); state != "" {
					written = written.Union(event.Spans{at.Span()})
				}
			}
		})
		if err = errors.Join(err, refusal); err != nil {
			return nil, err
		}
	}
	return written, nil
}

func badIfRefused(err error) error {
	if phrase.IsRefusal(err) {
		return BadReferral{english.Error(err)}
	}
	return err
}
