package control

import (
	"archive/zip"
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"slices"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/core/server"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/service/lacking"
	"lifeboat/internal/service/referral"
	"lifeboat/internal/service/spool"
)

// An evacuation's pack is a zip file with one referral for each patient, all under one code. Each is a file that any site or app
// can take in by itself, and its name is only a number, so the pack shows nothing but how many patients there are.

// evacuatePath answers with a line of JSON, and then the pack.
const evacuatePath = "/evacuate"

// An EvacuationRequest asks for every patient in care, or for those of one ward.
type EvacuationRequest struct {
	Ward   string `json:"ward"`
	Sender string `json:"sender"`
	referral.Letter
}

// An Evacuation lists what is in a pack.
type Evacuation struct {
	Site     string    `json:"site"`
	Made     time.Time `json:"made"`
	Code     string    `json:"code"`
	Patients []Evacuee `json:"patients"` // in the order of a ward round
	// LeftOut is others who are in care or may be, and whom no ward's pack has. Each has a Problem, which says why.
	LeftOut []Evacuee `json:"left_out,omitempty"`
	// Warning is set if the server could not be sure that it knew of every patient.
	Warning string `json:"warning,omitempty"`
}

// An Evacuee is one patient of an evacuation.
type Evacuee struct {
	Key  string `json:"key"`
	Name string `json:"name"`
	stays.Place
	Allergies []string `json:"allergies"`
	File      string   `json:"file,omitempty"`    // in the pack
	Problem   string   `json:"problem,omitempty"` // why there is none
	Complete  bool     `json:"complete"`          // as its cover says
	// MayHaveLeft is set for one who has a discharge, and is still on the board since they may be back.
	MayHaveLeft bool `json:"may_have_left,omitempty"`
}

// Evacuate writes a pack.
func (c *Client) Evacuate(ctx context.Context, request EvacuationRequest, pack io.Writer) (made Evacuation, err error) {
	response, err := c.post(ctx, evacuatePath, request)
	if err != nil {
		return made, err
	}
	defer response.Body.Close()
	answer := bufio.NewReader(response.Body)
	head, err := answer.ReadBytes('\n')
	if err = cmp.Or(err, json.Unmarshal(head, &made)); err == nil {
		_, err = io.Copy(pack, answer)
	}
	return made, err
}

func (h handlers) evacuate(w http.ResponseWriter, r *http.Request) {
	var request EvacuationRequest
	var made Evacuation
	var pack *spool.Spool
	err := json.NewDecoder(r.Body).Decode(&request)
	if err == nil {
		made, pack, err = Evacuate(r.Context(), h.backend, h.patients, h.dir, request)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	defer pack.Discard() //nolint:errcheck // it is a temporary file
	if json.NewEncoder(w).Encode(made) != nil || pack.CopyTo(w) != nil {
		panic(http.ErrAbortHandler) // so that part of a pack is not taken for all of it
	}
}

// Evacuate is Client.Evacuate for a server in this process, which may be a mirror. The caller must discard the pack.
// Like a referral, it does not wait for a rebuild, and says what it may lack.
func Evacuate(ctx context.Context, backend Backend, index *cases.Index, scratch string, request EvacuationRequest) (made Evacuation, pack *spool.Spool, err error) {
	if pack, err = spool.New(scratch); err != nil {
		return made, nil, err
	}
	err = WithRecords(ctx, backend, index, func(backend Backend, index *cases.Index) (err error) {
		made, err = packAll(ctx, backend, index, request, pack)
		return err
	})
	if err != nil {
		return made, nil, errors.Join(err, pack.Discard())
	}
	return made, pack, nil
}

func packAll(ctx context.Context, backend Backend, index *cases.Index, request EvacuationRequest, w io.Writer) (made Evacuation, err error) {
	each := ReferRequest{Sender: request.Sender, Letter: request.Letter}
	if err := each.check(); err != nil {
		return made, err
	}
	if made, err = listEvacuees(ctx, backend, index, request.Ward); err != nil {
		return made, err
	}
	pack := zip.NewWriter(w)
	for i := range made.Patients {
		patient := &made.Patients[i]
		each.Patient = patient.Key
		var file referral.Made
		err := retry(ctx, func() (err error) {
			file, err = referUnder(ctx, backend, each, made.Code)
			return err
		})
		if errors.As(err, new(BadReferral)) { // one chart must not keep the others back
			patient.Problem = err.Error()
			continue
		} else if err != nil {
			return made, err
		}
		patient.File, patient.Complete = fmt.Sprintf("%03d.referral", i+1), file.Complete
		if err := storeIn(pack, patient.File, file.File); err != nil {
			return made, err
		}
	}
	return made, pack.Close()
}

// storeIn gives a file's size ahead of it, so that the console can read a pack with no library.
func storeIn(pack *zip.Writer, name string, data []byte) error {
	size := uint64(len(data))
	const firstOf1980 = 1<<5 | 1 // a zip's earliest date
	w, err := pack.CreateRaw(&zip.FileHeader{
		Name: name, CRC32: crc32.ChecksumIEEE(data), CompressedSize64: size, UncompressedSize64: size,
		ReaderVersion: 20, ModifiedDate: firstOf1980, //nolint:staticcheck // CreateRaw ignores Modified
	})
	if err == nil {
		_, err = w.Write(data)
	}
	return err
}

// listEvacuees takes everybody on a ward's board, and names any others whom no ward's pack would have.
func listEvacuees(ctx context.Context, backend Backend, index *cases.Index, ward string) (made Evacuation, err error) {
	var view cases.View
	var board listing
	var lacks lacking.List
	err = retry(ctx, func() (err error) {
		if err = index.Board(ctx, "", time.Time{}, board.read); err != nil {
			return err
		}
		// In a rebuild every old chart lacks something, and the warning stands for them all.
		if view, err = cases.Look(ctx, backend); err == nil && board.standing.Missing > 0 && board.standing.State != server.Rebuilding {
			lacks, err = lacking.Of(ctx, view.Snapshot)
		}
		return err
	})
	if err != nil {
		return made, err
	}
	made = Evacuation{Made: view.Now.Truncate(time.Second), Code: referral.NewCode()}
	made.Site, _, _ = view.Signer()
	inReview := board.inReview.Unnamed || len(board.inReview.Keys(record.PatientType, nil)) > 0
	if st := board.standing; st.Now() != server.Whole || st.Missing > 0 || len(st.BlindSpells) > 0 || inReview {
		made.Warning = "This server may lack records, and so may not know of every patient. Count them at the beds."
	}
	for _, row := range board.rows {
		switch patient := evacueeOf(row); {
		case row.row.InWard(ward):
			made.Patients = append(made.Patients, patient)
		case !slices.ContainsFunc(row.row.Wards, func(own string) bool { return stays.WardKey(own) != "" }):
			patient.Problem = "is in care, and has no ward"
			made.LeftOut = append(made.LeftOut, patient)
		}
	}
	for _, c := range board.mayAlsoBeInCare(lacks) {
		made.LeftOut = append(made.LeftOut, Evacuee{Key: c.Key, Name: c.Name, Place: c.Place, Allergies: []string{}, Problem: c.Why})
	}
	if len(made.Patients) == 0 {
		refusal := "this server knows of no patient in care there, so nothing was packed"
		for _, patient := range made.LeftOut {
			refusal += fmt.Sprintf("; %q %s", patient.Key, patient.Problem)
		}
		return made, BadReferral{errors.New(refusal)}
	}
	slices.SortStableFunc(made.Patients, func(a, b Evacuee) int { return cmp.Or(wardRound(a.Place, b.Place), cmp.Compare(a.Key, b.Key)) })
	return made, nil
}

func evacueeOf(row listed) Evacuee {
	patient := Evacuee{Key: row.Key, Name: cmp.Or(row.Name, row.Alias), Place: row.Place, Allergies: []string{}, MayHaveLeft: row.Discharged != ""}
	for _, allergy := range row.Allergies {
		patient.Allergies = append(patient.Allergies, allergy.Substance)
	}
	return patient
}
