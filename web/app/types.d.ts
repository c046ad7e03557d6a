// What Go's internal/service/app answers, as JSON. Times are Unix milliseconds.

export type Entity = { type: string; key: string };
export type State = "local" | "copied" | "stamped" | "safe" | "refused" | "posted";
export type Body = Record<string, string | string[] | number | boolean | undefined>;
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
  copies: { in_touch: boolean; alone: boolean; copied: number; carried: number };
  last?: State;
  inbox: number;
  reading: boolean;
  lacks: string;
  busy: boolean;
  version: number;
  /** Grows whenever the site changes its own translations. */
  wording_size: number;
  clock: { correction: number; dispute: number; set_back: boolean };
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
}

export type Due = { drug: string; at: number; until?: number; allergy?: string };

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
  unknown_why?: "lost" | "offline" | "rebuilding" | "unheard" | "unfiled" | "parted" | "referred" | "timing" | "clock";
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
  /** The phones that may have given a dose unseen, while there is a hub and no server. */
  unheard?: { name: string; since: number }[];
}

/** Something to be done for a patient. */
export interface Task {
  kind: "dose" | "observations" | "tourniquet" | "packs" | "theatre" | "referral" | "other";
  due: number;
  since?: number;
  text?: string;
  /** The record that opened it, which another must name to close it. */
  record?: string;
  by_default?: boolean;
  unsure?: boolean;
  allergy?: string;
}

export type DueRow = Task & {
  patient: Pick<Summary, "key" | "name" | "alias" | "triage" | "flag" | "place" | "home" | "claimed" | "claimed_beds">;
};

export type Offer = { origin: string; text: string; body: Body };
/** What a referral says of itself. */
export type Cover = { wristband: string; name: string; made: number; complete: boolean };
/** Its file is in base 64. */
export type ReferralToAdmit = { file: string; code: string; carer: string };

export type Photo = { picture: string; text: string; at: number };
export type Dated = { at: number; text: string; by: string };
export type Course = { doses: number; first: number; last: Dated };

/** The summary that leaves with a patient. */
export interface Paper extends Chart {
  born?: string;
  arrived?: number;
  discharge?: Dated;
  operations: Dated[];
  blood: Dated[];
  courses: Course[];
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
  patient?: string;
  receiving?: boolean;
  product?: string;
  expires?: unknown;
  moving?: "out" | "back" | "away";
  /** When that was done, if it is being written up afterwards. */
  at?: number;
}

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

export interface Calls {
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
  signIn(carer: { name: string; pin: string }): boolean;
  useWithoutPin(name: string): void;
  openNote(note: { id: string; reason: string }): { body?: Body; needs_reason: boolean };
  work(how: { visible: boolean; focus?: Entity }): Status;
  reportItems(): ReportItem[];
  board(): Row[];
  boardTop(rows: number): { rows: Row[]; to_sort: Row[]; patients: number };
  due(which: { kind: string; rows: number }): { rows: DueRow[]; more: number; counts: Record<string, number> };
  find(text: string): Found;
  checkWard(ward: string): { staffed: boolean; wards: string[] };
  chart(which: { key: string; lines: number }): Chart;
  overview(rows: number): Overview;
  flowsheet(which: { key: string; lines: number }): Flowsheet;
  /** Whether the patient is flagged before a set of vital signs, or would be after it. */
  bearsOnFlag(draft: { key: string; body: Body }): boolean;
  handover(): Chart[];
  paper(key: string): Paper;
  refer(asked: { key: string; site: string; carer: string }): Cover & { text: string; file: string; code: string };
  readReferral(asked: ReferralToAdmit): { cover: Cover; text: string; patient: string; notice?: string; new: number };
  /** Gives the patient's wristband here. */
  admit(asked: ReferralToAdmit): string;
  /** Gives a JPEG in base 64, or else why not. */
  picture(which: { key: string; pressed: boolean }): { jpeg?: string; lacks?: string };
  units(): Unit[];
  unit(which: { key: string; lines: number }): Unit & Page;
  checkWristband(wristband: string): { wearer?: string; doubts: string[] };
  checkUnit(label: Label): { key: string; warnings: string[] };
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
  warnings(draft: { write: Write; now: number }): string[];
  drugNames(nothing: object): string[];
  drugCoverage(typed: { drug: string; route: string; allergies: Summary["allergies"] }): string[];
  readNumber(typed: string): number;
  /** Gives two moments for a time in the hour that repeats. */
  readTime(typed: string): number[];
  write(write: Write): string;
}
