//! Reads a process's resource use from `/proc`.

/// Returns the user and system time of all threads, in microseconds.
pub fn read_cpu_us(process_id: u32) -> f64 {
    let stat = std::fs::read_to_string(format!("/proc/{process_id}/stat")).unwrap();
    let fields = stat.rsplit_once(") ").unwrap().1.split(' ');
    let tick_count: f64 = fields.skip(11).take(2).map(|field| field.parse::<f64>().unwrap()).sum();
    tick_count * 1e6 / rustix::param::clock_ticks_per_second() as f64
}

/// Returns a field of `status` in MiB, or 0 for a process that was killed.
pub fn read_memory_mib(process_id: u32, field: &str) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().nth(1));
    value.map_or(0, |kibibytes| kibibytes.parse::<u64>().unwrap() / 1024)
}

/// Rounds to two decimals.
pub fn round(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}
