package app

import (
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/access"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/service/referral"
)

// A ReferralToMake names a patient, and gives what only the screens know.
type ReferralToMake struct {
	Key   string `json:"key"`
	Site  string `json:"site"` // its name
	Carer string `json:"carer"`
	// Pictures are the keys of those that are to go with it, each of which must be on this phone.
	Pictures []string `json:"pictures"`
}

// refer makes a referral of what this phone has, signed with the phone's own key. It needs no server.
func (a *App) refer(asked ReferralToMake) (referral.Made, error) {
	chart, engine := a.chart(Query{Key: asked.Key}), a.host.Status()
	cover := referral.Cover{From: asked.Site, Phone: engine.Self.Name, Sender: asked.Carer, Made: a.siteNow()}
	leavesOut := func(chain event.Entity) bool { return a.files().LeftOut(chain) > 0 }
	if !chart.Complete || chart.namesSilent || slices.ContainsFunc(chart.Chains, leavesOut) {
		cover.Lacks = []string{referral.LacksRecords}
	}
	site := a.site()
	site.Doubt = a.doubtOfDoses(chart.Chains)
	pictures := referral.Chosen{}
	for _, key := range asked.Pictures {
		if pictures[key] = a.heldImage(key).File; pictures[key] == nil {
			return referral.Made{}, phrase.Error("referral.pictureNotHere")
		}
	}
	contents, err := referral.Gather(site, engine.Site, a.open.patient, cover, pictures)
	if err != nil {
		return referral.Made{}, err
	}
	var made referral.Made
	a.host.Do(func(p *phone.Phone, _ clock.Now) {
		made, err = referral.Seal(contents, referral.Signer{Site: engine.Site, Cert: trust.Cert{Key: p.Key()}, Sign: p.SignReferral})
	})
	return made, err
}

// A ReferralToAdmit is a file from another site.
type ReferralToAdmit struct {
	File    []byte           `json:"file"`
	Code    string           `json:"code"`
	Answers referral.Answers `json:"answers"`
	Carer   string           `json:"carer"`
}

// readReferral says what taking a file in would do. It first asks the server who has the patient's wristband here.
func (c *check) readReferral(asked ReferralToAdmit) (referral.Intake, error) {
	contents, err := referral.Open(asked.File, asked.Code)
	if err != nil {
		return referral.Intake{}, err
	}
	engine, site := c.host.Status(), c.site()
	answered, read := map[event.Entity]bool{}, site.Read
	site.Read = func(entity event.Entity) ([]event.Entry, error) {
		if _, asked := answered[entity]; !asked && record.TypeOf(entity) == record.PatientType {
			c.files().Follow(entity, now())
			answered[entity] = c.consult(entity)
		}
		return read(entity)
	}
	knows := func(wristband string) bool {
		band := patient(wristband)
		standing, named := c.judge(band, engine)
		if c.unread || standing != whole || clinic.AwaitsReview([]event.Entity{band}, c.silences(engine)...) {
			return false
		}
		if serving(engine) {
			return answered[band] && named && !c.partial(band, named)
		}
		c.askHub([]event.Entity{band})
		return !c.files().MayHaveMissed(band) && !c.lacksSaved(engine) && !c.hubIsLate() && !c.files().Card(band).Met
	}
	intake, err := referral.Plan(referral.Receiver{Site: site, Key: engine.Site, Knows: knows, Now: c.siteNow(), Answers: asked.Answers}, contents)
	for _, shown := range intake.Questions { // each says who is on a chart, and what they are allergic to
		c.host.Do(func(p *phone.Phone, now clock.Now) {
			p.LogReading(now, access.OpenedChart, patient(shown.Wristband), "")
		})
	}
	return intake, err
}

// admit takes a referral into this phone's ward, and gives the patient's wristband once it is all on the disk.
func (a *App) admit(asked ReferralToAdmit) (string, error) {
	intake, err := checked(a, (*check).readReferral)(asked)
	if err != nil {
		return "", err
	}
	_, err = a.record(func() (written []event.Event, _ error) {
		err := intake.Write(a.host.Status().Self.Ward, asked.Carer, func(w event.Write) (event.ID, error) {
			e, err := a.submitOne(w)
			written = append(written, e)
			return e.ID, err
		})
		return written, err
	})
	return intake.Patient, err
}

// An OfferToContinue names a patient, and one of the orders that their referral offers.
type OfferToContinue struct {
	Key    string `json:"key"`
	Origin string `json:"origin"`
}

// nextDose gives the time that staff are asked to confirm as they continue an order, or zero.
func (a *App) nextDose(asked OfferToContinue) (int64, error) {
	return referral.NextDose(a.site(), asked.Key, asked.Origin, a.siteNow())
}
