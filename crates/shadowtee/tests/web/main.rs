//! The web UI in Chromium, on a cluster that shadows `service.py`.

#[path = "../demo/browser.rs"]
mod browser;
mod fixture;
mod outages;
mod pages;
mod replays;
mod sign_off;
mod stale_pages;
