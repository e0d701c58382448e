#!/usr/bin/env python3
"""Runs `winnow bench` on one design of the shards, and adds up what the nodes' traces say.

usage: rival-run.py WINNOW DIR DESIGN FAULT ROWS [BENCH OPTIONS]
FAULT is none, pause@W, kill@W or cold@W. At watermark W, a node that does not lead is stopped for
3 s, or killed; or from W on, the nodes' key indexes and segments leave the page cache once a second.
The costs are those of the last quarter of the rows, up to the kill if there is one.
"""
import ctypes, glob, json, os, re, shutil, signal, subprocess, sys, tempfile, threading, time

winnow, parent, design, fault, rows, *options = sys.argv[1:]
rows = int(float(rows))
fault, _, fault_mark = fault.partition("@")
folder = tempfile.mkdtemp(dir=parent)
flags = f"-Dwinnow.judge.design={design} -Dwinnow.judge.trace=true"
bench = subprocess.Popen(
    [winnow, "bench", "--dir", folder, "--rows", str(rows), *options], text=True,
    env={**os.environ, "WINNOW_JAVA_OPTS": flags}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
output = []
threading.Thread(target=lambda: output.extend(bench.stdout), daemon=True).start()
signal.signal(signal.SIGTERM, lambda *_: bench.terminate())
MILLIS, WATERMARK, STILL, CPU, JUDGING, SENT, SENT_KEYS, READ, LEADS = range(9)
logs, traces, warnings, index_bytes, paused = {}, {}, [], [], None


def follow():
    for name in glob.glob(folder + "/*/node-*.log"):
        if name not in logs:
            logs[name] = [open(name), ""]
    for name, log in logs.items():
        *lines, log[1] = (log[1] + log[0].read()).split("\n")
        for line in lines:
            if re.fullmatch(r"TRACE( \d+){10}", line):
                traces.setdefault(name, []).append([int(word) for word in line.split()[1:]])
            elif "ERROR" in line or "WARN " in line or "Exception" in line:
                warnings.append(line)


def size(name):
    try:
        return os.path.getsize(name)
    except OSError:
        return 0


def page_out(pid):
    """Mapped pages ignore fadvise, so this takes process_madvise(MADV_PAGEOUT)."""
    handle = os.pidfd_open(pid)
    for line in open(f"/proc/{pid}/maps").read().splitlines():
        if folder in line and re.search(COLD_FILES, line):
            first, end = (int(word, 16) for word in line.split()[0].split("-"))
            ctypes.CDLL(None).syscall(440, handle, (ctypes.c_size_t * 2)(first, end - first), 1, 21, 0)
    os.close(handle)


def keep_cold():
    while bench.poll() is None:
        for name in glob.glob(folder + "/**", recursive=True):
            try:
                if name.endswith(".pid"):
                    page_out(int(open(name).read()))
                elif re.search(COLD_FILES, name):
                    with open(name) as file:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            except OSError:
                pass  # A merge has removed the file, or the node has ended.
        time.sleep(1)


COLD_FILES = r"/keys/|\.seg"
cooling = threading.Thread(target=keep_cold, daemon=True)
while bench.poll() is None:
    time.sleep(0.25)
    follow()
    mark = max([trace[-1][WATERMARK] for trace in traces.values()], default=0)
    if 0.75 * rows <= mark < rows:
        index_bytes.append(sum(map(size, glob.glob(folder + "/*/node-*/keys/*"))) / mark / 3)
    if fault == "cold" and cooling.ident is None and mark >= float(fault_mark):
        cooling.start()
    if fault in ("pause", "kill") and paused is None and mark >= float(fault_mark):
        victim = [name for name in sorted(traces)[1:] if not traces[name][-1][LEADS]][0]
        pid = int(open(victim[:-3] + "pid").read())
        paused = time.time() * 1000
        os.kill(pid, signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
        if fault == "pause":
            time.sleep(3)
            os.kill(pid, signal.SIGCONT)
time.sleep(0.3)
follow()
shutil.rmtree(folder)
for name, trace in traces.items():
    print(*(f"{name[-10:]} {line}" for line in trace), sep="\n", file=sys.stderr)
print("".join(output), *warnings[:20], sep="\n")


def between(trace, first, end):
    return [line for line in trace if first <= line[WATERMARK] < end]


result = {"design": design, "exit": bench.returncode, "errors": sum("ERROR" in w for w in warnings)}
end = max(trace[-1][WATERMARK] for trace in traces.values())
end = float(fault_mark) if fault == "kill" else end
spans = [between(trace, 0.75 * rows, end) for trace in traces.values()]
spans = [span for span in spans if span and span[-1][WATERMARK] > span[0][WATERMARK]]
for name, field, unit in [("cpu", CPU, 1e3), ("judging", JUDGING, 1e3), ("sent", SENT, 1),
                          ("sentKeys", SENT_KEYS, 1), ("read", READ, 1)]:
    result[name] = round(sum(
        unit * (span[-1][field] - span[0][field]) / (span[-1][WATERMARK] - span[0][WATERMARK])
        for span in spans), 2)
result["index"] = round(sorted(index_bytes)[len(index_bytes) // 2], 1) if index_bytes else None
first = traces[min(traces)]
result["still"] = max([line[STILL] for line in between(first, 0.75 * rows, end)], default=None)
if paused:
    result["stillFault"] = max(line[STILL] for line in first if 0 < line[MILLIS] - paused < 3000)
if paused and fault == "pause":
    result["stillResumed"] = max(
        line[STILL] for line in first if 3000 <= line[MILLIS] - paused < 6000)
for name, pattern in [("p50", r"^acknowledged to readable.*?p50 ([\d,.]+)"),
                      ("p99.9", r"^acknowledged to readable.*p99\.9 ([\d,.]+)"),
                      ("ackP99", r"^due to acknowledged.*p99 ([\d,.]+)"),
                      ("rate", r"^achieved rate\s+(\d+)"), ("disk", r"^disk\s+([\d.]+)"),
                      ("replay", r"^(?:REPLAY|SCATTER).* s, ([\d,]+) a second")]:
    if found := re.search(pattern, "".join(output), re.M):
        result[name] = float(found[1].replace(",", ""))
print("RESULT", json.dumps(result))
