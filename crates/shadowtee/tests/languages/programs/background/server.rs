//! The Rust server of background.rs.

use std::io::{Read, Result, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

fn call_provider(mut client: TcpStream) -> Result<()> {
    let mut provider = TcpStream::connect("pay.test:80")?;
    provider.write_all(b"GET / HTTP/1.0\r\nHost: pay.test\r\n\r\n")?;
    provider.read_to_end(&mut Vec::new())?;
    client.write_all(b"finished\n")
}

fn run_jobs(jobs: mpsc::Receiver<TcpStream>) -> Result<()> {
    let mut cache = TcpStream::connect("127.0.0.1:6379")?;
    for client in jobs {
        cache.write_all(b"INCR jobs\r\n")?;
        let _ = cache.read(&mut [0; 64])?;
        thread::spawn(|| call_provider(client).unwrap());
    }
    Ok(())
}

fn main() -> Result<()> {
    let (job_sender, jobs) = mpsc::channel();
    thread::spawn(|| run_jobs(jobs).unwrap());
    for client in TcpListener::bind("127.0.0.1:80")?.incoming() {
        let (mut client, mut command) = (client?, [0]);
        while client.read(&mut command)? > 0 {
            match &command {
                b"t" => writeln!(client, "{}", UNIX_EPOCH.elapsed().unwrap().as_millis())?,
                b"w" => {
                    thread::park_timeout(Duration::from_millis(50));
                    client.write_all(b"expired\n")?;
                }
                [digit @ b'1'..=b'4'] => {
                    client.write_all(b"accepted\n")?;
                    let (sleep_count, sender) = (digit - b'0', job_sender.clone());
                    let client = client.try_clone()?;
                    thread::spawn(move || {
                        (0..sleep_count).for_each(|_| thread::sleep(Duration::from_millis(700)));
                        sender.send(client).unwrap();
                    });
                }
                _ => {
                    client.write_all(b"accepted\n")?;
                    job_sender.send(client.try_clone()?).unwrap();
                }
            }
        }
    }
    Ok(())
}
