//! Revocation lists of version 1, which `openssl ca` makes unless it numbers them, and `webpki` cannot read.

use rustls::{
    CertificateError::{
        self, BadEncoding, ExpiredRevocationList, Revoked, UnknownRevocationStatus,
    },
    pki_types::{CertificateDer, CertificateRevocationListDer, UnixTime},
};
use x509_parser::{certificate::X509Certificate, parse_x509_certificate, parse_x509_crl};

pub fn is_version_1(list: &CertificateRevocationListDer) -> bool {
    parse_x509_crl(list).is_ok_and(|(_, list)| list.version().is_none())
}

/// Fails unless, from `certificate` up to a root, each issuer has a current list that lacks what it issued.
pub fn check(
    lists: &[CertificateRevocationListDer],
    certificate: &CertificateDer,
    intermediates: &[CertificateDer],
    roots: &[CertificateDer],
    now: UnixTime,
) -> Result<(), CertificateError> {
    let mut subject = parse_x509_certificate(certificate).map_err(|_| BadEncoding)?.1;
    for _ in 0..=intermediates.len() {
        if let Some(root) = find_issuer(&subject, roots) {
            return check_one(lists, &subject, &root, now);
        }
        let Some(issuer) = find_issuer(&subject, intermediates) else { break };
        check_one(lists, &subject, &issuer, now)?;
        subject = issuer;
    }
    Err(UnknownRevocationStatus)
}

fn find_issuer<'a>(
    subject: &X509Certificate,
    among: &'a [CertificateDer],
) -> Option<X509Certificate<'a>> {
    let mut parsed = among.iter().filter_map(|it| Some(parse_x509_certificate(it).ok()?.1));
    parsed.find(|it| {
        it.subject().as_raw() == subject.issuer().as_raw()
            && subject.verify_signature(Some(it.public_key())).is_ok()
    })
}

fn check_one(
    lists: &[CertificateRevocationListDer],
    subject: &X509Certificate,
    issuer: &X509Certificate,
    now: UnixTime,
) -> Result<(), CertificateError> {
    let parsed = lists.iter().filter_map(|it| Some(parse_x509_crl(it).ok()?.1));
    // A critical extension may say that a list covers only some certificates.
    let complete = parsed.filter(|list| {
        list.issuer().as_raw() == issuer.subject().as_raw()
            && list.verify_signature(issuer.public_key()).is_ok()
            && !list.extensions().iter().any(|it| it.critical)
    });
    let (now_s, mut outcome) = (now.as_secs().cast_signed(), Err(UnknownRevocationStatus));
    for list in complete.filter(|it| it.last_update().timestamp() <= now_s) {
        if list.iter_revoked_certificates().any(|it| *it.serial() == subject.serial) {
            return Err(Revoked);
        }
        let is_current = list.next_update().is_none_or(|it| now_s < it.timestamp());
        outcome = outcome.or(is_current.then_some(()).ok_or(ExpiredRevocationList));
    }
    let may_sign = issuer.key_usage().is_ok_and(|usage| usage.is_none_or(|it| it.value.crl_sign()));
    if may_sign { outcome } else { Err(UnknownRevocationStatus) }
}
