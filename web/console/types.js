// The parts of the API's answers that the console reads. internal/service/api/openapi.yaml describes them all.

/**
 * @typedef {object} Status
 * @property {"rebuilding" | "gaps" | "caught-up" | "whole" | "spare" | "standby"} state
 * @property {string} site
 * @property {string} [zone]
 * @property {string} as_of
 * @property {boolean} stale
 * @property {string[]} pending
 * @property {number} events
 * @property {number} missing
 * @property {{entries: number, warning?: string}} [thin]
 * @property {number} waiting_for_phones
 * @property {{phones: number, among: string[], until: string}} [roll_call]
 * @property {number} for_review
 * @property {number} rejected
 * @property {number} held_acts
 * @property {number} acts
 * @property {boolean} stamping
 * @property {boolean} closed
 * @property {string[]} unheard
 * @property {number} from_holders
 * @property {string[]} except
 * @property {string[]} damage
 * @property {Phone[]} phones
 * @property {Page[]} pages
 * @property {{own: boolean, spare: boolean, behind: number}[]} mirrors
 * @property {{key: string, url: string, state: string, tried?: string}[]} standbys
 * @property {KnownServer[] | null} servers
 * @property {{code: string, changes: number, in_force: boolean, lagging: string[], leaked?: string[]}} [kit]
 * @property {Checkpoint | null} checkpoint
 * @property {Role} role
 * @property {Rehearsals} rehearsals
 * @property {string} [kit_checked]
 */

/**
 * @typedef {object} KnownServer
 * @property {string} key
 * @property {string} [name]
 * @property {string} [machine]
 * @property {string} kind
 * @property {string} last_term
 * @property {boolean} this
 * @property {boolean} revoked
 * @property {boolean} copying
 * @property {boolean} new
 * @property {string} [since]
 */

/**
 * @typedef {object} Phone
 * @property {string} name
 * @property {string} ward
 * @property {string} role
 * @property {boolean} online
 * @property {boolean} heard
 * @property {string} [copied_locked]
 * @property {string} [known_until]
 * @property {boolean} sending
 * @property {boolean} slow
 * @property {boolean} no_room
 * @property {boolean} revoked
 * @property {boolean} retiring
 * @property {boolean} retired
 * @property {boolean} written_off
 * @property {string} [last_contact]
 */

/** @typedef {{first: string, length: number, known: number, essential: number, held: number}} Page */

/**
 * @typedef {object} Role
 * @property {string} [following]
 * @property {boolean} [mirror]
 * @property {{last_contact?: string, silent_s: number, alarm: boolean}} [site]
 * @property {{url: string, connected: boolean, last_contact?: string, problem?: string}[]} [mirror_calls]
 * @property {{connected: boolean}} [copy]
 * @property {"choosing" | "gathering" | "done"} [site_lost]
 * @property {boolean} [revoked]
 * @property {string[]} [spares]
 * @property {boolean} [locked]
 * @property {boolean} [key_on_disk]
 * @property {string[]} [standbys_on]
 * @property {{state: string, url: string, server?: string, advice: string}} [standby]
 * @property {string} [url]
 * @property {{from: string, untold: string[], steps: string[]}} [moved]
 * @property {boolean} [calls_phones]
 * @property {string[]} [warnings]
 * @property {string} [disk_error]
 * @property {UsbCopy} [usb]
 */

/**
 * @typedef {object} Rehearsals
 * @property {{done: number, pages: number}} [running]
 * @property {Rehearsal} [last]
 * @property {Rehearsal} [sample]
 * @property {string} [passed]
 * @property {string} [failure]
 */

/** @typedef {{time: string, matches: boolean, lost: unknown[], summary: string[]}} Rehearsal */

/** @typedef {{state: string, as_of?: string, error?: string, same_disk?: boolean}} UsbCopy */

/**
 * @typedef {object} Exposure
 * @property {number} server
 * @property {number} one_phone
 * @property {number} two_phones
 * @property {number} ward
 * @property {string} worst_ward
 * @property {number} away
 * @property {number} shift
 * @property {number} with_hubs
 * @property {number} phones
 * @property {number} [can_lose]
 * @property {number} [newest_can_lose]
 * @property {number} [pictures_can_lose]
 * @property {number} uncounted
 * @property {number} listening
 * @property {number} hubs
 * @property {number} phones_needed
 * @property {number} phones_needed_for_essentials
 * @property {number} phones_counted
 * @property {string[]} counted_phones
 * @property {string[]} never_freshest
 * @property {string} [promised_until]
 * @property {string} [synced_by]
 * @property {string[]} warnings
 * @property {string} [room_until]
 * @property {{kept_bytes: number, left_bytes: number, bytes_per_day: number, waiting: number, kept_elsewhere: number, add_bytes: number, until?: string, advice?: string}} [large_bodies]
 * @property {{up_to: string, entries: number, min_copies: number}[]} ages
 * @property {{history_bytes: number, capacity_bytes: number, warning?: string, forecast?: {days_left: number, advice?: string}}} [room]
 */

/**
 * @typedef {object} Gaps
 * @property {Status["state"]} state
 * @property {string[]} except
 * @property {number} charts
 * @property {{type: string, key: string, missing: number, entries: Hole[]}[]} entities
 * @property {number} uncounted
 * @property {{name: string, ward: string, last_contact?: string, completes: number, may_complete: number}[]} find
 */

/**
 * @typedef {object} Checkpoint
 * @property {"matches" | "checking" | "incomplete" | "excepted" | "differs"} verdict
 * @property {string} code
 * @property {string} time
 * @property {number} events
 * @property {number} lacking
 * @property {number} later
 * @property {number} left_out
 * @property {boolean} revoked
 * @property {number} vouched
 * @property {string[]} vouchers
 */

/**
 * @typedef {object} Lacking
 * @property {Pick<Status, "state" | "missing" | "unheard" | "except">} standing
 * @property {(Entity & {missing: number, in_care: boolean, care_unknown: boolean, place_unsure: boolean, name: string, ward: string, bed?: string, latest?: Hole})[]} charts
 * @property {(Gaps["find"][number] & {last_carer: string, last_record?: string})[]} phones
 * @property {number} uncounted
 * @property {number} unproved
 * @property {(Entity & {id: string, author: string, written_off?: boolean})[]} named
 */

/** @typedef {{type: string, key: string}} Entity */

/** @typedef {Entity & {id: string, author: string, time: string, kind: string, body: unknown, also?: Entity[], in_history?: boolean}} Held */

/** @typedef {{id: string, act: string, shut_out?: string, counted?: boolean, instead?: string}} HeldAct */

/** @typedef {{kind: string, author: string, time: string, written_off?: boolean}} Hole */

/** @typedef {{line: number, name: string, ward: string, role?: string, problem?: string}} ListedPhone */

/** @typedef {{url: string, qr_png: string}} Link */

/** @typedef {{server: Link, authority: Link, android?: {download: Link, sha256: string}}} Addresses */

/**
 * A screen: a part that is drawn again from each new status, between two that stay put.
 * @typedef {object} Screen
 * @property {import("../common/dom.js").Child} [before]
 * @property {(status: Status) => Promise<HTMLElement> | HTMLElement} live
 * @property {import("../common/dom.js").Child} [after]
 * @property {boolean} [onMirror] It works on a mirror too.
 * @property {boolean} [anyRole] It works whatever part the server plays.
 */

/**
 * How far a new kit is agreed to. The lists are of phones' names.
 * @typedef {object} KitPoll
 * @property {number} needed
 * @property {string[]} agreed
 * @property {string[]} eligible
 * @property {string[]} too_new
 */

export {};
