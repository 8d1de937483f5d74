// Renders GET /v1/cluster/status. Values are set as text only, because problems can quote a state machine's exception.
"use strict";

const REFRESH_INTERVAL_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 5000;
const MAX_LISTED_PROBLEMS = 3;
const METADATA_SHARD = -1;

let previousSample = null;

function createCell(text, className = "", title = "") {
  return Object.assign(document.createElement("td"), { textContent: text, className, title });
}

function fillTable(id, headings, rows) {
  const table = document.getElementById(id);
  table.replaceChildren();
  const headingCells = headings.map((textContent) =>
    Object.assign(document.createElement("th"), { textContent, scope: "col" }),
  );
  table.createTHead().insertRow().append(...headingCells);
  const body = table.createTBody();
  rows.forEach((cells) => body.insertRow().append(...cells));
}

function formatNumber(value) {
  return Number.isFinite(value) ? Math.round(value).toLocaleString("en-US") : "–";
}

function findReplica(report, shard) {
  return shard === METADATA_SHARD
    ? report.status?.metadataShard
    : report.status?.shards.find((replica) => replica.shard === shard);
}

function summarizeShard(reports, shard, nowMillis) {
  const replicas = reports.map((report) => findReplica(report, shard)).filter(Boolean);
  const getMaximum = (field) => Math.max(...replicas.map((replica) => replica[field]));
  const endOffset = getMaximum("endOffset");
  const newRecords = endOffset - previousSample?.endOffsets.get(shard);
  return {
    shard,
    endOffset,
    term: getMaximum("term"),
    commitIndex: getMaximum("commitIndex"),
    hasLeader: replicas.some((replica) => replica.role === "leader"),
    recordsPerSecond: (Math.max(0, newRecords) * 1000) / (nowMillis - previousSample?.timeMillis),
  };
}

function createNodeRow({ node, status, error }, cluster) {
  const info = cluster.nodes.find((candidate) => candidate.id === node);
  const problems = status?.problems ?? [error];
  const omittedCount = problems.length - MAX_LISTED_PROBLEMS;
  const state = !status ? "unreachable" : status.healthy ? "healthy" : "degraded";
  const leaderCount = status?.shards.filter((replica) => replica.role === "leader").length;
  return [
    createCell(node),
    createCell(info ? `${info.host}:${info.clientPort} ${info.zone}` : ""),
    createCell(state + (info?.draining ? ", draining" : ""), status ? state : "failed"),
    ...[leaderCount, status?.maxLoopLagMillis, status?.diskLagMillis].map((value) => createCell(formatNumber(value))),
    createCell(formatNumber(status?.messages?.undeliveredCount)),
    createCell(formatNumber(status?.messages?.oldestAgeMillis)),
    createCell(
      problems.slice(0, MAX_LISTED_PROBLEMS).join("; ") + (omittedCount > 0 ? `; and ${omittedCount} more` : ""),
      "",
      problems.join("\n"),
    ),
  ];
}

function createReplicaCell(report, summary, cluster) {
  const replica = findReplica(report, summary.shard);
  if (!replica) {
    const isPlaced = cluster.placement[summary.shard]?.includes(report.node);
    return isPlaced ? createCell(report.status ? "missing" : "unreachable", "failed") : createCell("");
  }
  const lag = summary.commitIndex - replica.appliedIndex;
  return createCell(
    replica.role + (lag > 0 ? `, lag ${formatNumber(lag)}` : ""),
    replica.problem ? "degraded" : replica.role,
    replica.problem ?? "",
  );
}

function createShardRow(summary, reports, cluster) {
  return [
    createCell(summary.shard === METADATA_SHARD ? "metadata" : summary.shard, summary.hasLeader ? "" : "failed"),
    ...[summary.term, summary.endOffset, summary.recordsPerSecond].map((value) => createCell(formatNumber(value))),
    ...reports.map((report) => createReplicaCell(report, summary, cluster)),
  ];
}

function showHealth(textContent, className) {
  Object.assign(document.getElementById("health"), { textContent, className });
}

function renderCluster(reports) {
  const statuses = reports.map((report) => report.status).filter(Boolean);
  if (statuses.length === 0) {
    throw new Error(`no node answered: ${reports[0]?.error}`);
  }
  const cluster = statuses.reduce((newest, next) => (next.metadataVersion > newest.metadataVersion ? next : newest));
  const timeMillis = performance.now();
  const shards = [...Array(cluster.shardCount).keys(), METADATA_SHARD];
  const summaries = shards.map((shard) => summarizeShard(reports, shard, timeMillis));
  previousSample = { timeMillis, endOffsets: new Map(summaries.map((summary) => [summary.shard, summary.endOffset])) };

  const leaderlessCount = summaries.filter((summary) => !summary.hasLeader).length;
  const state = reports.every((report) => report.status?.healthy) ? "healthy" : "degraded";
  if (leaderlessCount > 0) {
    showHealth(`${leaderlessCount} of ${shards.length} shards have no leader`, "failed");
  } else {
    showHealth(state, state);
  }
  const totalRate = summaries.reduce((sum, summary) => sum + summary.recordsPerSecond, 0);
  document.getElementById("summary").textContent =
    `${cluster.clusterId} · ${cluster.shardCount} shards × ${cluster.replicaCount} replicas · ` +
    `${cluster.stateMachine} · ${formatNumber(totalRate)} records/s`;
  fillTable(
    "nodes",
    [
      "Node",
      "Address",
      "State",
      "Leaders",
      "Loop lag (ms)",
      "Disk lag (ms)",
      "Undelivered messages",
      "Oldest (ms)",
      "Problems",
    ],
    reports.map((report) => createNodeRow(report, cluster)),
  );
  fillTable(
    "shards",
    ["Shard", "Term", "Records", "Records/s", ...reports.map((report) => `Node ${report.node}`)],
    summaries.map((summary) => createShardRow(summary, reports, cluster)),
  );
}

async function refreshPage() {
  const tables = document.querySelector("main");
  try {
    const response = await fetch("v1/cluster/status", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
    const body = await response.json();
    if (!response.ok) {
      throw new Error(body.message);
    }
    renderCluster(body.nodes);
    tables.className = "";
  } catch (error) {
    showHealth(`cannot refresh: ${error.message}`, "failed");
    tables.className = "stale";
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
}

refreshPage();
