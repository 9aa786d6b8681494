// Asks every site for /status once a second, and draws what can be believed of it.
//
// Rule: a report may be a hostile site's. `clean` turns it into bounded numbers and short text,
// which reach the page only as text nodes. About the zone or another site it takes f + 1.

const POLL_MS = 1000;
const SAMPLES = 60;
const MAX_REPORT_BYTES = 65536;
const STATES = ["starting", "making-key", "signing", "catching-up", "serving", "cut-off"];
const STAGES = ["waiting", "ordering", "queued", "executing", "signing", "assembling", "sealing",
  "storing", "releasing"];
const PLOT = { left: 36, right: 398, top: 12, bottom: 180 };

const cluster = await (await fetch("sites")).json();
const ids = cluster.http.map((_, index) => index + 1);
const faults = Math.floor((ids.length - 1) / 3);
const history = [];

const $ = (selector) => document.querySelector(selector);
const sum = (values) => values.reduce((total, value) => total + (value ?? 0), 0);
const figure = (value) => value?.toLocaleString("en", { maximumFractionDigits: 0 }) ?? "–";

/** The highest value that f + 1 sites have reached. */
const reached = (values) => values.filter((value) => value != null).sort((a, b) => b - a)[faults];

function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

function shape(tag, attributes, text = "") {
  const made = document.createElementNS($("svg").namespaceURI, tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.textContent = text;
  return made;
}

function span(seconds) {
  if (!Number.isFinite(seconds)) return "–";
  const [unit, name] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([s]) => seconds >= 2 * s) ?? [1, "s"];
  return `${Math.max(0, Math.round(seconds / unit))} ${name}`;
}

function clean(said) {
  const number = (value) => (Number.isFinite(value) && value >= 0 && value < 2 ** 53 ? value : undefined);
  const text = (value) => (typeof value === "string" ? value.replace(/[^ -~]/g, "").slice(0, 300) : "");
  const sites = (list) => ids.filter((id) => Array.isArray(list) && list.includes(id));
  return {
    at: performance.now() / 1000,
    state: said.has_withdrawn === true ? "withdrawn" : STATES.includes(said.state) ? said.state : "unknown",
    serial: number(said.serial),
    height: number(said.height),
    period: number(said.key_period),
    incarnation: number(said.incarnation),
    born: number(said.born_s),
    expiry: number(said.earliest_expiry_s),
    progress: said.progress <= 1 ? number(said.progress) : undefined,
    renewal: said.renewal <= 1 ? number(said.renewal) : undefined,
    skew: (number(said.date_ms) - Date.now()) / 1000,
    logAhead: number(number(said.log_date_ms) - Date.now()),
    hasLease: said.has_lease === true,
    isInOutage: said.is_in_outage === true,
    isSerialInDoubt: said.is_serial_in_doubt === true,
    denialsLackSoa: said.denials_lack_soa === true,
    frozen: said.frozen === true,
    isBraked: said.braked_keys > 0,
    hasMassChange: said.mass_changing_keys > 0,
    recovery: text(said.recovery),
    cannotVote: text(said.cannot_vote),
    problems: (Array.isArray(said.problems) ? said.problems : []).slice(0, 4)
      .map((problem) => `${text(problem?.kind)}: ${text(problem?.text)}`),
    mirrors: (Array.isArray(said.mirrors) ? said.mirrors : [])
      .map((mirror) => ({ isHeard: number(mirror?.silent_ms) < 2000, serial: number(mirror?.serial) })),
    secondaries: (Array.isArray(said.secondaries) ? said.secondaries : []).map((it) => ({ serial: number(it?.serial) })),
    roundTrips: ids.map((id) => number(said.round_trips_ms?.[id])),
    bound: number(said.bound_ms),
    measuredBound: number(said.measured_bound_ms),
    silent: sites(said.silent),
    chair: number(said.chair),
    deputy: number(said.deputy),
    benched: sites(said.not_leading),
    liars: ids.filter((id) => number(said.lies?.[id]) > 0),
    queries: number(said.traffic?.queries),
    updates: number(said.traffic?.updates),
    timed: number(said.traffic?.timed),
    stages: STAGES.map((_, index) => number(said.traffic?.stage_seconds?.[index])),
  };
}

/** A site's report, or nothing if it is late, endless or malformed. */
async function ask(id) {
  const url = id === cluster.me ? "status" : `http://${cluster.http[id - 1]}/status`;
  try {
    const reply = await fetch(url, { signal: AbortSignal.timeout(2 * POLL_MS), redirect: "error" });
    const reader = reply.body.pipeThrough(new TextDecoderStream()).getReader();
    let text = "";
    for (let piece; !(piece = await reader.read()).done; ) {
      text += piece.value;
      if (text.length > MAX_REPORT_BYTES) return void reader.cancel();
    }
    return clean(JSON.parse(text));
  } catch {
    return undefined;
  }
}

/** What a site does with queries, as in `septet status`. */
function answers({ state, hasLease, isInOutage }) {
  if (state === "serving" && (hasLease || !isInOutage)) return "current";
  return isInOutage ? "marked" : hasLease ? "some" : "refuses";
}

function judge(id, reports) {
  const who = (list) => ids.filter((by) => by !== id && reports[by - 1]?.[list].includes(id));
  const [own, caughtBy, unheardBy] = [reports[id - 1], who("liars"), who("silent")];
  let state = own?.state ?? "down";
  if (state === "serving" && own.cannotVote) state = "not-voting";
  if (state === "serving" && unheardBy.length > faults) state = "unheard";
  if (caughtBy.length > faults) state = "lying";
  const holds = (seat) => reports.filter((report) => report?.[seat] === id).length > faults;
  const seat = holds("chair") ? "Chair" : holds("deputy") ? "Deputy" : undefined;
  return { id, own, state, caughtBy, unheardBy, seat, isBenched: who("benched").length > faults };
}

function card({ id, own, state, caughtBy, unheardBy, seat, isBenched }, queries) {
  const isOnItsWay = STATES.slice(0, 4).includes(state);
  const tone = state === "serving" ? "ok" : isOnItsWay ? "warning" : "critical";
  const percent = own?.progress == null ? "" : ` ${Math.round(100 * own.progress)}%`;
  const facts = {
    "Answers": own ? answers(own) : "–",
    "Serial": own?.serial ?? "–",
    "Lease": own ? (own.hasLease ? "held" : "none") : "–",
    "Incarnation": own?.incarnation ?? "–",
    "Age": span(Date.now() / 1000 - own?.born),
    "Queries/s": figure(queries),
  };
  const heard = own?.mirrors.filter((mirror) => mirror.isHeard);
  const lag = (all) => `lag ${Math.max(0, ...all.map(({ serial }) => (own.serial - serial) | 0))}`;
  if (own?.mirrors.length) facts["Mirrors"] = `${heard.length}/${own.mirrors.length}, ${lag(heard)}`;
  if (own?.secondaries.length) facts["Secondaries"] = `${own.secondaries.length}, ${lag(own.secondaries)}`;
  const few = (sites) => (sites.length > 3 ? `${sites.length} sites` : sites.join(", "));
  const notes = [
    caughtBy.length && `Caught lying by ${few(caughtBy)}`,
    unheardBy.length && `Not heard by ${few(unheardBy)}`,
    isBenched && "Benched, since it has failed as the chair",
    own?.isSerialInDoubt && "Serial in doubt: queries for the SOA are refused",
    own?.denialsLackSoa && "Denials lack their SOA",
    Math.abs(own?.skew) > 5 && `Clock is ${span(Math.abs(own.skew))} ${own.skew > 0 ? "ahead" : "behind"}`,
    own?.cannotVote && `Cannot vote: ${own.cannotVote}`,
    ...(own?.problems ?? []),
  ];
  return element("article", tone,
    element("h2", "", `Site ${id}`, element("span", "", state + percent)),
    element("small", "", cluster.http[id - 1] + (seat ? ` · ${seat}` : "")),
    element("dl", "", ...Object.entries(facts).flatMap(([name, value]) =>
      [element("dt", "", name), element("dd", "", value)])),
    ...notes.filter(Boolean).map((note) => element("p", tone === "ok" ? "warning" : tone, note)),
    ...(own?.recovery ? [element("p", "quiet", `Recovery: ${own.recovery}`)] : []));
}

/** Each pair's round trip is the lower of what its two ends say. Returns whether any is too long. */
function showDistances(reports) {
  const cell = (a, b) => {
    if (a === b) return element("td", "");
    const ends = [reports[a - 1]?.roundTrips[b - 1], reports[b - 1]?.roundTrips[a - 1]].filter((ms) => ms != null);
    const [measured, configured] = [ends.length ? Math.min(...ends) : undefined, cluster.round_trips_ms[a - 1][b - 1]];
    const tone = measured > configured + cluster.tolerance_ms ? "warning" : "";
    return element("td", tone, `${figure(measured)} / ${figure(configured)}`);
  };
  const heading = (id) => element("th", "", `Site ${id}`);
  $("#distances table").replaceChildren(element("tr", "", element("th", ""), ...ids.map(heading)),
    ...ids.map((a) => element("tr", "", heading(a), ...ids.map((b) => cell(a, b)))));
  // The longest link has two ends, so it takes the word of two sites.
  const measured = reports.map((report) => report?.measuredBound).filter((ms) => ms != null).sort((a, b) => b - a)[1];
  const [configured, isSlow] = [reached(reports.map((report) => report?.bound)), $("#distances .warning") != null];
  $("#bound").textContent = `${isSlow ? "Some links are slower than the table of delays says. " : ""}Under attack an update`
    + ` takes at most ${figure(configured)} ms as configured, and ${figure(measured)} ms as measured.`;
  return isSlow;
}

/** The part of the verdict that tells of an outage or a rescue. */
function outage(sites) {
  const count = (holds) => sites.filter(holds).length;
  const marked = count(({ own }) => own && answers(own) === "marked");
  const isOut = ({ own, unheardBy }) => (own ? own.state !== "serving" || own.cannotVote : unheardBy.length);
  const updates = count(({ state }) => state === "withdrawn") > faults ? " · takes no more updates"
    : count(isOut) > faults ? " · updates wait" : "";
  return (marked ? ` · ${marked} serving marked answers` : "") + updates;
}

function showZone(sites, reports, hasSlowLinks) {
  const believed = (name) => reached(reports.map((report) => report && report[name]));
  const sound = sites.filter((site) => site.state === "serving").length;
  const spare = faults - (ids.length - sound);
  const frozen = reports.filter((report) => report?.frozen).length > faults;
  const isBraked = reports.filter((report) => report?.isBraked).length > faults;
  const hasMassChange = reports.filter((report) => report?.hasMassChange).length > faults;
  const hasProblems = reports.some((report) => report?.problems.length);
  const [left, renewal] = [believed("expiry") - Date.now() / 1000, believed("renewal")];
  const aheadS = believed("logAhead") / 1000;
  const ahead = aheadS > 30 ? ` · log is ${span(aheadS)} ahead of the date` : "";
  const margin = spare < 0 ? "too many faults" : `can take ${spare || "no"} more fault${spare === 1 ? "" : "s"}`;
  $("#verdict").textContent = `${sound} of ${ids.length} sites sound · ${margin}${outage(sites)}`
    + `${frozen ? " · updates frozen" : ""}${isBraked ? " · deletion brake on" : ""}`
    + `${hasMassChange ? " · mass change" : ""}${ahead}`;
  $("#verdict").className = spare < 0 || left < 0 || ahead ? "critical"
    : spare < faults || frozen || isBraked || hasMassChange || hasSlowLinks || hasProblems || renewal != null ? "warning" : "ok";
  // Serials wrap around, so they are ranked by height.
  const versions = reports.filter((report) => report?.serial != null && report.height != null);
  versions.sort((a, b) => b.height - a.height || b.serial - a.serial);
  $("#serial").textContent = versions[faults]?.serial ?? "–";
  $("#period").textContent = believed("period") ?? "–";
  const expiry = left < 0 ? "expired" : span(left);
  $("#expiry").textContent = renewal == null ? expiry : `${expiry} · ${Math.floor(100 * renewal)}% renewed`;
}

/** What happened between two rounds of reports. A counter that went back is a new process's. */
function sample(reports, before) {
  const ratios = (top, bottom) => reports.map((now, index) => {
    const then = before[index];
    const [rise, run] = now && then ? [top(now) - top(then), bottom(now) - bottom(then)] : [];
    return rise >= 0 && run > 0 ? rise / run : undefined;
  });
  const median = (values) => {
    const known = values.filter((value) => value != null).sort((a, b) => a - b);
    return known[Math.floor(known.length / 2)];
  };
  return {
    // A handover is no gap in the service, and must not look like one.
    queries: ratios((r) => r.queries, (r) => r.at)
      .map((rate, index) => rate ?? (reports[index] && history.at(-1)?.queries[index])),
    updates: [reached(ratios((r) => r.updates, (r) => r.at))],
    stages: STAGES.map((_, stage) => median(ratios((r) => 1000 * r.stages[stage], (r) => r.timed))),
  };
}

/** Draws the history of `name`, as lines or piled up. What is above the scale is clipped. */
function plot(name, labels, { piled, peak }) {
  const rows = history.map((entry) => entry[name]);
  const highest = Math.max(1, ...rows.map((row) => peak(row) ?? 0)) * 1.1;
  const power = 10 ** Math.floor(Math.log10(highest));
  const top = power * [1.2, 1.6, 2, 3, 4, 5, 6, 8, 10].find((step) => step * power >= highest);
  const x = (index) => PLOT.right - ((rows.length - 1 - index) * (PLOT.right - PLOT.left)) / (SAMPLES - 1);
  const y = (value) => PLOT.bottom - Math.min(1, (value ?? 0) / top) * (PLOT.bottom - PLOT.top);
  const points = (height) => rows.map((row, index) => `${x(index)},${y(height(row))}`);
  const grid = [0, top / 2, top].flatMap((value) => [
    shape("line", { x1: PLOT.left, x2: PLOT.right, y1: y(value), y2: y(value) }),
    shape("text", { x: PLOT.left - 5, y: y(value) + 3, "text-anchor": "end" },
      value.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 })),
  ]);
  const series = labels.map((_, k) => {
    const floor = (count) => points((row) => sum(row.slice(0, count)));
    const outline = piled ? [...floor(k + 1), ...floor(k).reverse()] : points((row) => row[k]);
    return shape(piled ? "polygon" : "polyline", { class: `s${k}`, points: outline.join(" ") });
  });
  $(`#${name} svg`).replaceChildren(...grid, ...series,
    shape("text", { x: PLOT.left, y: 194 }, "a minute ago"),
    shape("text", { x: PLOT.right, y: 194, "text-anchor": "end" }, "now"));
  $(`#${name} ul`).replaceChildren(...labels.map((label, k) => element("li", `s${k}`, label)));
  return rows.at(-1);
}

function show(reports, before) {
  const sites = ids.map((id) => judge(id, reports));
  history.push(sample(reports, before));
  history.splice(0, history.length - SAMPLES);
  // No f sites can stretch the scale.
  const queries = plot("queries", ids.map((id) => `site ${id}`), { peak: (row) => 1.3 * reached(row) || 0 });
  const [updates] = plot("updates", ["executed from the log"], { piled: true, peak: sum });
  const stages = plot("stages", STAGES, { piled: true, peak: sum });
  $("#queries b").textContent = figure(reached(queries));
  $("#updates b").textContent = figure(updates);
  $("#stages b").textContent = figure(sum(stages) || undefined);
  $("#sites").replaceChildren(...sites.map((site) => card(site, queries[site.id - 1])));
  showZone(sites, reports, showDistances(reports));
}

// Each site is asked at its own pace, so that a slow one holds up no other.
const pause = () => new Promise((done) => setTimeout(done, POLL_MS));
const latest = await Promise.all(ids.map(ask));
const earlier = [];
for (const id of ids) {
  (async () => {
    for (;;) {
      const [report] = await Promise.all([ask(id), pause()]);
      [earlier[id - 1], latest[id - 1]] = [latest[id - 1], report];
    }
  })();
}
$("#origin").textContent = cluster.origin;
document.title = `${cluster.origin} · Septet`;
for (;;) {
  show(latest, earlier);
  await pause();
}
