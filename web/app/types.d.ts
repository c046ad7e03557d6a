// What Go's internal/service/app answers, as JSON. Times are Unix milliseconds.

export type Entity = { type: string; key: string };
export type State = "local" | "shared" | "copied" | "stamped" | "elsewhere" | "safe" | "refused" | "posted";
export type Body = Record<string, string | string[] | Answer[] | AnsweredItem[] | number | boolean | undefined>;
export type Write = Entity & { kind: string; also?: Entity[]; body: Body; form: string };

export interface Status {
  role: "carer" | "reader" | "holder";
  /** The site lists its carers, so they sign in. */
  has_carers: boolean;
  user: { name: string; signed_in: boolean };
  /** The key of the site that it has joined, or has asked to. */
  site: string;
  enrolled: boolean;
  name: string;
  ward: string;
  online: boolean;
  heard: boolean;
  no_room: boolean;
  refused: boolean;
  erased: boolean;
  rebuilding: boolean;
  waiting_for: number;
  troubles: number;
  retiring: boolean;
  retired: boolean;
  as_of: number;
  phones: number;
  bytes: number;
  local: number;
  sending: number;
  copies: { in_touch: boolean; alone: boolean; copied: number; shared: number; carried: number };
  last?: State;
  inbox: number;
  reading: boolean;
  lacks: string;
  busy: boolean;
  version: number;
  /** Grows whenever the site changes its own translations. */
  wording_size: number;
  clock: { correction: number; dispute: number; lead: number; set_back: boolean };
  zone: string;
  news?: string[];
}

export interface Line {
  id: string;
  kind: string;
  entities: Entity[];
  time: number;
  author: string;
  text: string;
  body?: Body;
  struck?: boolean;
  missing?: boolean;
}

export interface Alert {
  id: string;
  kind: string;
  entity: Entity;
  text: string;
  time: number;
  acknowledged: boolean;
  remedy?: string;
  /** A danger to the patient, which only a decision acknowledges. */
  hazard?: boolean;
  /** The blood unit whose chart has the same alert. */
  unit?: string;
  decision?: { by: string; text: string; time: number };
}

export type Place = { ward: string; bed?: string };

/** One of the people whom a wristband's registrations describe. */
export interface Rival {
  name: string;
  blood_group?: string;
  sex?: string;
  age?: string;
  born?: string;
  place: Place;
  records: string[];
}

/** Records that may belong to another patient. */
export type Unsorted = { other: string; records: string[] };

/** An early warning score. */
export interface Score {
  name: string;
  points: number;
  level?: "medium" | "high";
  at: number;
  causes?: { sign: string; value: number; at: number }[];
  unread?: { sign: string; written: string; at: number }[];
  partial?: boolean;
  age_unknown?: boolean;
  age_unread?: boolean;
}

/** A patient who is waiting for a bed, or for theatre. */
export type Queued = DueRow["patient"] & { since: number; text?: string };

/** The whole site's queues and free beds. */
export interface Overview {
  waiting: Queued[];
  theatre: Queued[];
  all_waiting: number;
  all_theatre: number;
  categories: { category: string; patients: number; since: number }[];
  wards: { ward: string; free: string[]; of: number; unplaced: number }[];
  uncounted: number;
}

export type Cell = { text: string; value?: number; abnormal?: boolean };
/** The measurements of one record, by field. */
export type Column = { at: number; cells: Record<string, Cell>; score?: Score };
/** The fluid of 24 hours, in ml. */
export type Balance = { in: number; out: number; by_route: Record<string, number>; unmeasured: number };

/** A stay's measurements. Each list has the newest first. */
export interface Flowsheet {
  chart: Chart;
  vitals: Column[];
  fluids: Balance[];
  fluids_in_doubt: number;
  labs: Column[];
  other_results: Dated[];
  earlier: number;
}

export interface Summary {
  key: string;
  name: string;
  alias?: string;
  sex?: string;
  age?: string;
  blood_group?: string;
  complaint?: string;
  triage: { scheme?: string; category: string; disputed?: boolean };
  place: Place;
  /** The ward and bed that are kept while the patient is where no phone belongs. */
  home?: Place;
  /** The wards that may have the patient while records disagree, and the beds that those give. */
  claimed?: string[];
  claimed_beds?: Place[];
  /** Names the latest of the stays, which are in order of time. */
  stay?: string;
  stays: { id: string; arrived: number; left?: number; outcome?: string; unconfirmed?: boolean }[];
  to_sort?: ToSort[];
  rivals?: Rival[];
  unsorted?: Unsorted[];
  flag?: Score;
  group_withheld?: boolean;
  allergies: { substance: string; reaction?: string; severity?: string }[];
  no_known_allergies?: boolean;
  due?: Due[];
  due_unknown?: Due[];
  running?: string[];
  unfiled_doses?: { id: string; text: string; orders: { id: string; text: string }[] }[];
  discharged?: string;
  merged_into?: string;
  keys: string[];
  alerts: Alert[];
  records: number;
  missing: number;
}

/** Records that may be of the `earlier` stay or of the `later` one, which is "new" if it is yet to be begun. */
export interface ToSort {
  records: string[];
  text: string;
  earlier: string;
  later: string;
}

/** A patient on the board, whose alerts are counted and left out. */
export interface Row extends Summary {
  open_alerts: number;
  shares_bed?: boolean;
  /** The kinds of those that are hazards. */
  hazards?: string[];
  /** The drugs of the referred orders that nobody has continued or declined. */
  offered?: string[];
}

export type Due = { drug: string; at: number; until?: number; allergy?: string; ask?: string[] };

export interface Order {
  id: string;
  drug: string;
  dose?: string;
  route?: string;
  text: string;
  shape: "once" | "scheduled" | "as_needed" | "infusion" | "unknown";
  rate?: string;
  starts_at: number;
  ends_at?: number;
  unchecked?: boolean;
  allergy?: string;
  due_state: "yes" | "no" | "unknown";
  unknown_why?:
    | "lost"
    | "offline"
    | "rebuilding"
    | "unheard"
    | "unfiled"
    | "parted"
    | "resent"
    | "unconfirmed"
    | "referred"
    | "timing"
    | "clock";
  /** The first few silent phones that may hold a later dose. */
  ask?: string[];
  expected_at?: number;
  not_before?: number;
  recent_doses?: { at: number; amount: number; unit: string }[];
  lapsed?: boolean;
  running_since?: number;
  running_rate?: string;
  unread_every?: string;
  doses_unknown?: boolean;
  stopped?: boolean;
  on_hold?: boolean;
  last_dose?: number;
  withheld?: { at: number; reason?: string };
  due: number;
  due_at?: number;
}

/** What a patient's chart and a unit's have in common. */
export interface Drawing {
  key: string;
  heard: number;
}

export interface Page {
  drawing: Drawing;
  /** Who gave and typed each record. */
  signed: Record<string, string>;
  lacks: string;
  complete: boolean;
  earlier: number;
  states: Record<string, State>;
  /** When care was given, by record, where that is not when it was written. */
  at: Record<string, number>;
  timeline: Line[];
  alerts: Alert[];
}

export interface Chart extends Page, Summary {
  orders: Order[];
  signs: { name: string; value: string; at: number; unlikely?: boolean }[];
  surgeries: Line[];
  /** The packs and tourniquets that have been removed in this stay. */
  taken_out?: Dated[];
  /** Soonest first. */
  tasks: Task[];
  /** The referral that the patient came with, and those of its orders that nobody here has decided about. */
  received?: { text: string; complete: boolean; offers: Offer[] };
  /** The interval that was given with the last vital signs, in minutes. */
  repeat_min?: number;
  report_items?: string[];
  /** Newest first. */
  photos: Photo[];
  items: Item[];
  /** The records that have the latest result of some test, in order of care. */
  labs: Dated[];
  /** Of the last 24 hours, in ml. */
  fluids?: { in: number; out: number; in_doubt?: boolean };
  /** The phones that may have given a dose unseen, while there is a hub and no server. */
  unheard?: { name: string; since: number }[];
}

/** Something to be done for a patient. */
export interface Task {
  kind: "dose" | "observations" | "tourniquet" | "packs" | "theatre" | "referral" | "offer" | "lab" | "xray" | "other";
  /** What a request asks for. */
  tests?: string[];
  due: number;
  since?: number;
  text?: string;
  /** The record that opened it, which another must name to close it. */
  record?: string;
  by_default?: boolean;
  unsure?: boolean;
  allergy?: string;
}

/** A line of the site's table of tests. */
export type Test = { name: string; panel: string; xray?: boolean; unit: string; low?: number; high?: number };
/** One drug of an order set. With no shape, it is given now. */
export type SetLine = { set: string; drug: string; dose: string; route: string; shape?: string; every_h?: number };

export type DueRow = Task & {
  patient: Pick<Summary, "key" | "name" | "alias" | "triage" | "flag" | "place" | "home" | "claimed" | "claimed_beds">;
};

export type Offer = { origin: string; text: string; body: Body; in_doubt?: boolean };
/** What a referral says of itself. */
export type Cover = { wristband: string; name: string; made: number; complete: boolean };
/** Its file is in base 64. */
export type ReferralToAdmit = { file: string; code: string; carer: string; answers: Record<string, string> };
/** What a referral, or a chart that may be its patient's, says of who they are. */
export interface Person {
  wristband: string;
  name: string;
  alias?: string;
  sex?: string;
  age?: string;
  born?: string;
  blood_group?: string;
  complaint?: string;
  allergies: string[];
  place?: Summary["place"];
  arrived?: number;
  discharged?: string;
  answer?: string;
}
/** What taking a referral in would do. */
export type Intake = {
  cover: Cover;
  text: string;
  patient: string;
  notice?: string;
  new: number;
  referred: Person;
  questions: Person[];
};

/** A problem, a device or the like. A record that ends it repeats its `body`, and gives its `name` in `closes`. */
export type Item = { kind: string; name: string; body: Body; text: string; since: number; until?: number };

export type Photo = { picture: string; text: string; at: number; bytes?: number };
export type Dated = { at: number; text: string; by: string };
export type Course = { doses: number; first: number; last: Dated };

/** The summary that leaves with a patient. */
export interface Paper extends Chart {
  born?: string;
  arrived?: number;
  discharge?: Dated;
  operations: Dated[];
  xrays: Dated[];
  blood: Dated[];
  courses: Course[];
  /** The newest first, with the last column of each grid. */
  answered: Answered[];
  notes: Dated[];
  earlier_notes: number;
  /** The fields of this stay's last referral. */
  letter: Record<string, string>;
  unsaved: number;
}

/** A line of the daily report. */
export interface ReportItem {
  code: string;
  group: string;
  label: string;
  source: string;
}

export interface Unit {
  key: string;
  group?: string;
  product?: string;
  expires?: number;
  unread_expires?: string;
  fate: "unknown" | "in_stock" | "out" | "transfused" | "discarded";
  holder?: string;
  out_since?: number;
  same_as?: string;
  cautions: string[];
  recipients: Match[];
}

export interface Label {
  number: string;
  code: string;
}

/** One thing that a form's check has found. Go's internal/clinic/finding is the other side. */
export interface Finding {
  code: string;
  level: "danger" | "question" | "note";
  cause?: string;
  text: string;
  /** An answer that staff may tick. */
  option?: string;
}

/** What a record stores of a finding. The answer is a danger's reason, or a question's option. */
export type Answer = Pick<Finding, "code" | "level" | "cause"> & { answer?: string };

export interface Match {
  left?: boolean;
  discharged?: string;
  key: string;
  name: string;
  ward: string;
}

export interface Found {
  lacks: string;
  matches: Match[];
  more: number;
  exact: boolean;
  twin?: string;
  units: Unit[];
}

export interface Notice {
  alert?: Alert;
  refused?: string;
  held?: boolean;
  about: string;
  entity: Entity;
  text: string;
  time: number;
}

/** One version of the app. */
export interface Release {
  name: string;
  version: string;
  protocol: number;
  files: { path: string; integrity: string }[];
}

/** The service worker's word on the newest release that the phone has. */
export interface Kept {
  release: Release;
  whole: boolean;
}

/** What a server has signed about its site. */
export interface Statement {
  site: string;
  key: string;
  practice: boolean;
  release: Release;
}

/** What the screens use of a kind's descriptor. Go's internal/clinic/kinds says what each part means. */
/** A message's key, or words that are ready to show. */
export type Wording = string | { words: string };

export interface Descriptor {
  kind: string;
  traits?: string[];
  report?: string[];
  fields?: Field[];
  form?: {
    title: Wording;
    button?: string;
    buttons: { chart?: number; trends?: number; bar?: number };
    rows: { heading?: Wording; hint?: Wording; fields?: string[] }[];
    addendum?: string;
  };
  list?: { heading: string; since: string; until: string; close: string };
  line?: { parts?: { fields: string[] }[] };
}

export interface Field {
  name: string;
  /** A field that is on no form may have another. */
  type: "string" | "text" | "decimal" | "quantity" | "dateTime" | "date" | "time" | "choice" | "boolean";
  label?: Wording;
  named_by?: string;
  required?: boolean;
  rows?: number;
  options?: string[];
  terms?: string;
  option_labels?: string;
  /** Those that a quantity may be in. */
  units?: string;
  balance?: { route: string; out?: boolean };
  // Only a site's own forms have the rest.
  option_words?: Record<string, string>;
  /** Any number of its options can be chosen. */
  several?: boolean;
  /** The option that it starts with can be taken back. */
  optional?: boolean;
  longest?: number;
}

/** An item of a filled-in form, which repeats its question. */
export interface AnsweredItem {
  linkId: string;
  text: string;
  type?: string;
  unit?: string;
  answer?: import("../common/questionnaire.js").Value[];
  item?: AnsweredItem[];
}

/** A filled-in form or, if it has cells, a column of a grid. */
export interface Answered extends Dated {
  body: { form: string; version: string; title: string; on_paper?: boolean; item: AnsweredItem[] };
  cells?: { question: string; answer: string }[];
}

/** Why a picture cannot be shown. It is `coming` while the server has yet to answer, and `late` if the server lacks it. */
export type Lack = { lacks: string; coming?: boolean; late?: boolean };

/** The calls that take or give a picture's file. */
export interface FileCalls {
  /** Gives the file's media type, or else why there is none. */
  picture(which: { key: string; fetch: boolean; pressed: boolean }): { type: string } | Lack;
  writePicture(where: { key: string; patient: string }): string;
}

export interface Calls {
  kinds(): Descriptor[];
  /** Fails unless a server of the invitation's site signed it or, with no invitation, one of this phone's. */
  checkStatement(asked: { signed: string; link?: string }): Statement;
  slipAddress(link: string): string;
  /** The site's own messages, by language and key. */
  wording(): Record<string, Record<string, string>>;
  servers(): string[];
  join(link: string): void;
  status(): Status;
  carers(): string[];
  /** The roster's spelling of a name, if one carer fits it. */
  findCarer(typed: string): string;
  /** Whether the PIN was that carer's. */
  signIn(carer: { name: string; pin: string }): "right" | "wrong" | "unchecked";
  useWithoutPin(name: string): void;
  openNote(note: { id: string; reason: string }): { body?: Body; needs_reason: boolean };
  work(how: { visible: boolean; attended?: boolean; focus?: Entity; battery_low?: boolean }): Status;
  reportItems(): ReportItem[];
  labTests(): Test[];
  orderSets(): SetLine[];
  worklist(department: "lab" | "xray"): { rows: DueRow[]; uncounted: number };
  siteForms(): import("../common/questionnaire.js").Questionnaire[];
  answers(query: { key: string; lines: number }): { chart: Chart; answered: Answered[]; earlier: number };
  board(): Row[];
  boardTop(rows: number): { rows: Row[]; to_sort: Row[]; patients: number };
  due(which: { kind: string; rows: number }): { rows: DueRow[]; more: number; counts: Record<string, number> };
  find(text: string): Found;
  places(ward: string): { wards: string[]; has_theatre: boolean; free_beds: string[] };
  chart(which: { key: string; lines: number; tentative?: boolean }): Chart;
  overview(rows: number): Overview;
  flowsheet(which: { key: string; lines: number }): Flowsheet;
  /** Whether the patient is flagged before a set of vital signs, or would be after it. */
  bearsOnFlag(draft: { key: string; body: Body }): boolean;
  handover(): Chart[];
  paper(key: string): Paper;
  refer(asked: {
    key: string;
    site: string;
    carer: string;
    pictures: string[];
  }): Cover & { text: string; file: string; code: string };
  readReferral(asked: ReferralToAdmit): Intake;
  /** When an offered order's next dose would be due or allowed, or 0. */
  nextDose(asked: { key: string; origin: string }): number;
  /** Gives the patient's wristband here. */
  admit(asked: ReferralToAdmit): string;
  /** The most bytes of a picture's file. */
  largestImage(): number;
  units(): Unit[];
  unit(which: { key: string; lines: number }): Unit & Page;
  checkWristband(wristband: string): { wearer?: string; doubts: string[] };
  /** Gives what the phone may lack of it. */
  lookUpUnit(number: string): string[];
  inbox(): Notice[];
  dismiss(id: string): void;
  shown(drawing: Drawing): void;
  /** The file, in base 64. */
  rescue(): string;
  isKitCode(typed: string): boolean;
  agreeToKit(code: string): void;
  /** The newest of each server, the newest first. */
  checkpoints(): { code: string; time: number }[];
  /** The file for the site's servers, in base 64. */
  handoverFile(): string;
  lookAt(address: string): void;
  /** Gives the text of the QR code in a picture, or nothing. The pixels are grey, in base 64. */
  scan(picture: { width: number; pixels: string }): string;
  unknown(): { key: string; alias: string };
  check(draft: { write: Write; now: number; label?: Label }): { findings: Finding[]; unit?: string; bed?: string };
  notes(draft: { write: Omit<Write, "form">; now: number }): string[];
  drugNames(typed: string): string[];
  drugClasses(): string[];
  readNumber(typed: string): number;
  /** Gives two moments for a time in the hour that repeats. */
  readTime(typed: string): number[];
  write(write: Write): string;
}
