//! `shadowtee demo`, as a user runs it.

mod browser;
mod cleanup;
mod report;
mod support;
mod web;
